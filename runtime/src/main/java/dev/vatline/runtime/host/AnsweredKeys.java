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
    /** Of a row that is there while the host has that step. It is empty if no key has come since the last pass began. No holder has this name. */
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
        byte[] state = rows.get(SWEEPING);
        if (state == null) {
            hosts.after(hosts.keyLifetime()).startKeySweep();
        }
        if (state == null || state.length == 0) {
            rows.put(SWEEPING, new byte[1]);
        }
    }

    @Override
    public void startKeySweep() {
        rows.put(SWEEPING, new byte[0]);
        sweepKeys(rows.range(new KeyedCalls.Key("", "\0"), null), KeySweep.START);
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
        } else if (sweep.hasLeftNone() && rows.getOrDefault(SWEEPING, new byte[0]).length == 0) {
            rows.remove(SWEEPING);
        } else {
            hosts.after(Duration.ofMillis(sweep.pauseMillis(hosts.now().toEpochMilli(), lifetimeMillis)))
                    .startKeySweep();
        }
    }

    private static long hash(String digest) {
        return Fingerprint.hash(digest.getBytes(StandardCharsets.UTF_8));
    }
}
