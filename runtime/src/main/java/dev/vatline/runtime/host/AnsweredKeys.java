package dev.vatline.runtime.host;

import dev.vatline.api.Cursor;
import dev.vatline.api.Table;
import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.session.KeySweep;
import dev.vatline.wire.Value;
import dev.vatline.wire.session.Fingerprint;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A host's idempotency keys whose calls have ended with plain values. Each is one small row, and one step goes over them all in {@linkplain KeySweep passes}. */
record AnsweredKeys(Table<KeyedCalls.Key, byte[]> rows, Hosts hosts) implements Steps.OfAnsweredKeys {
    /** Of an empty row that is there while the host has that step. No holder has this name. */
    private static final KeyedCalls.Key SWEEPING = new KeyedCalls.Key("", "");

    /** @param digestHash of the request's first digest */
    record Answer(long sinceMillis, long digestHash, Value result) {
        private static Answer read(byte[] row) {
            return Decoder.whole(
                    row, in -> new Answer(in.number(), in.number(), new Value(in.bytes(), Value.EMPTY.references())));
        }

        boolean isFor(List<String> digests) {
            return digests.stream().anyMatch(digest -> hash(digest) == digestHash);
        }
    }

    @Nullable
    Answer find(KeyedCalls.Key key) {
        byte[] row = rows.get(key);
        return row == null ? null : Answer.read(row);
    }

    void add(KeyedCalls.Key key, List<String> digests, byte[] result) {
        rows.put(
                key,
                new Encoder()
                        .number(hosts.now().toEpochMilli())
                        .number(hash(digests.getFirst()))
                        .bytes(result)
                        .finish());
        if (!rows.containsKey(SWEEPING)) {
            rows.put(SWEEPING, new byte[0]);
            hosts.after(hosts.keyLifetime()).sweepKeys(allKeys(), KeySweep.START);
        }
    }

    @Override
    public void sweepKeys(Cursor rest, KeySweep soFar) {
        long lifetimeMillis = hosts.keyLifetime().toMillis();
        Table.Page<KeyedCalls.Key, byte[]> page = rows.read(rest, KeySweep.PAGE_KEYS);
        KeySweep sweep = soFar;
        for (Table.Row<KeyedCalls.Key, byte[]> row : page.rows()) {
            long sinceMillis = Answer.read(row.value()).sinceMillis;
            if (hosts.scope().delivery().hasElapsed(sinceMillis, lifetimeMillis)) {
                rows.remove(row.key());
            } else {
                sweep = sweep.leaving(sinceMillis);
            }
        }
        if (page.hasMore()) {
            hosts.after(Duration.ZERO).sweepKeys(page.rest(), sweep);
        } else if (rows.read(allKeys(), 1).rows().isEmpty()) {
            rows.remove(SWEEPING);
        } else {
            hosts.after(Duration.ofMillis(sweep.pauseMillis(hosts.now().toEpochMilli(), lifetimeMillis)))
                    .sweepKeys(allKeys(), KeySweep.START);
        }
    }

    private Cursor allKeys() {
        return rows.range(new KeyedCalls.Key("", "\0"), null);
    }

    private static long hash(String digest) {
        return Fingerprint.hash(digest.getBytes(StandardCharsets.UTF_8));
    }
}
