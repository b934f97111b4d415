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
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A host's idempotency keys whose calls have ended with plain values. Each is one small row, and one step goes over them all in {@linkplain KeySweep passes}. */
record AnsweredKeys(Table<KeyedCalls.Key, byte[]> rows, Hosts hosts) implements Steps.OfAnsweredKeys, KeySweep.Keys {
    /** Of the sweep's row, which comes first. No holder has this name. */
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
        sweep().keyBegan(hosts.uniqueId());
    }

    @Override
    public void sweepKeys() {
        sweep().step();
    }

    @Override
    public byte @Nullable [] progress() {
        return rows.get(SWEEPING);
    }

    @Override
    public void saveProgress(byte @Nullable [] progress) {
        if (progress == null) {
            rows.remove(SWEEPING);
        } else {
            rows.put(SWEEPING, progress);
        }
    }

    @Override
    public void saveStep(long afterMillis) {
        hosts.after(Duration.ofMillis(afterMillis)).sweepKeys();
    }

    @Override
    public byte @Nullable [] sweepPage(byte[] from, LongConsumer left) {
        Cursor all = rows.range(new KeyedCalls.Key("", "\0"), null);
        Table.Page<KeyedCalls.Key, byte[]> page =
                rows.read(from.length == 0 ? all : new Cursor(from, all.to(), false), KeySweep.PAGE_KEYS);
        for (Table.Row<KeyedCalls.Key, byte[]> row : page.rows()) {
            long sinceMillis = Answer.read(row.value()).sinceMillis;
            if (hosts.scope()
                    .delivery()
                    .hasElapsed(sinceMillis, hosts.keyLifetime().toMillis())) {
                rows.remove(row.key());
            } else {
                left.accept(sinceMillis);
            }
        }
        return page.hasMore() ? page.rest().from() : null;
    }

    private KeySweep sweep() {
        return new KeySweep(
                this, hosts.now().toEpochMilli(), hosts.keyLifetime().toMillis());
    }

    private static long hash(String digest) {
        return Fingerprint.hash(digest.getBytes(StandardCharsets.UTF_8));
    }
}
