package dev.vatline.runtime.host;

import dev.vatline.api.Table;
import java.time.Instant;
import java.util.List;

/** The tables and parts by which a host runs a keyed call once. */
record KeysJob(
        Table<KeyedCalls.Key, KeyedCalls.First> keyedCalls,
        Table<KeyedCalls.Key, Boolean> failuresShown,
        Table<KeyedCalls.Key, byte[]> keys,
        Table<Integer, Instant> lostKeys) {
    static final List<Parts.Maker<?>> PARTS = List.of(
            new Parts.Maker<>(KeyedCalls.class, KeysJob::calls),
            new Parts.Maker<>(PostReplies.class, parts -> new PostReplies(calls(parts), parts.hosts)),
            new Parts.Maker<>(AnsweredKeys.class, KeysJob::answered),
            new Parts.Maker<>(LostKeys.class, KeysJob::lost));

    static KeyedCalls calls(Parts parts) {
        KeysJob job = parts.of(KeysJob.class);
        return new KeyedCalls(
                job.keyedCalls,
                job.failuresShown,
                answered(parts),
                lost(parts),
                ReceptionJob.references(parts),
                parts.hosts);
    }

    private static AnsweredKeys answered(Parts parts) {
        KeysJob job = parts.of(KeysJob.class);
        return new AnsweredKeys(job.keys, parts.hosts);
    }

    static LostKeys lost(Parts parts) {
        KeysJob job = parts.of(KeysJob.class);
        return new LostKeys(job.lostKeys, parts.hosts);
    }
}
