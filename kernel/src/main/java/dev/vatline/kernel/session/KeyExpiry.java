package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.store.Leaps;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.Heap;
import dev.vatline.wire.Value;
import java.util.Arrays;
import java.util.List;

/** Forgets a session's idempotency keys once their lifetimes are over. While it has any, one saved step goes over them in {@linkplain KeySweep passes}. */
record KeyExpiry(Store store, Leaps leaps, Heap heap, Continuations continuations, long lifetimeMillis) {
    /** The key of a row that is there while the session has that step. It is empty if no lifetime has begun since the last pass did. */
    private static final byte[] SWEEPING = {SessionRows.SWEEP};

    private static final Value HAS_NEW_KEYS = new Value(new byte[1], Value.EMPTY.references());
    private static final byte[] FIRST_KEY = {SessionRows.ONCE};
    private static final byte[] PAST_KEYS = {SessionRows.REPEATED + 1};

    /** A key's lifetime has just begun. */
    void begin(long session) {
        Value state = heap.row(session, SWEEPING);
        if (state == null) {
            schedule(session, lifetimeMillis, FIRST_KEY, KeySweep.START);
        }
        if (!HAS_NEW_KEYS.equals(state)) {
            heap.put(session, session, SWEEPING, HAS_NEW_KEYS);
        }
    }

    /** Runs the step, on one page of keys. */
    void resume(long session, byte[] message) {
        Decoder in = new Decoder(message);
        var _ = in.tag();
        byte[] from = in.bytes();
        if (Arrays.equals(from, FIRST_KEY)) {
            heap.put(session, session, SWEEPING, Value.EMPTY);
        }
        List<Delivery.SavedRow> page = heap.rows(session, from, PAST_KEYS, KeySweep.PAGE_KEYS, false);
        KeySweep sweep = new KeySweep(in.number(), in.number());
        for (Delivery.SavedRow row : page) {
            SavedKey key = row.key()[0] == SessionRows.ONCE && !WaitingKeys.owns(row.value())
                    ? SavedKey.read(row.value())
                    : null;
            boolean hasBegun = key != null && !key.isWaiting();
            if (key != null && hasBegun && leaps.remainingMillis(key.sinceMillis(), lifetimeMillis) > 0) {
                sweep = sweep.leaving(key.sinceMillis());
            } else if (hasBegun || row.key()[0] == SessionRows.REPEATED) {
                heap.remove(session, session, row);
            }
        }
        if (page.size() == KeySweep.PAGE_KEYS) {
            byte[] last = page.getLast().key();
            schedule(session, 0, Arrays.copyOf(last, last.length + 1), sweep);
        } else if (sweep.hasLeftNone() && Value.EMPTY.equals(heap.row(session, SWEEPING))) {
            heap.put(session, session, SWEEPING, null);
        } else {
            schedule(session, sweep.pauseMillis(store.timeMillis(), lifetimeMillis), FIRST_KEY, KeySweep.START);
        }
    }

    private void schedule(long session, long afterMillis, byte[] from, KeySweep sweep) {
        byte[] message = new Encoder()
                .tag(SessionRows.SWEEP)
                .bytes(from)
                .number(sweep.oldestMillis())
                .number(sweep.newestMillis())
                .finish();
        long[] none = Value.EMPTY.references();
        continuations.keep(
                session,
                store.fresh(Names.Kind.RECORD),
                new Continuation(
                        Names.NONE, new Value(message, none), none, store.timeMillis() + afterMillis, null, false));
    }
}
