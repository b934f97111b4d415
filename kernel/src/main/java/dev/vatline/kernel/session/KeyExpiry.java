package dev.vatline.kernel.session;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.order.CLists;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.store.Leaps;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.Heap;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;

/**
 * Forgets an idempotency key a lifetime after its result has settled, or after its last repeat if that was later. Each key has
 * one saved step, whose message is the key of the row to look at next.
 */
record KeyExpiry(Store store, Leaps leaps, Heap heap, Continuations continuations, CLists clists, long lifetimeMillis) {
    /** @param once the key of its row */
    void start(long session, byte[] once, long result) {
        Entry entry = clists.peek(session, result);
        if (entry != null && entry.isUnresolved()) {
            Value message = new Value(once, Value.EMPTY.references());
            long id = store.fresh(Names.Kind.RECORD);
            continuations.add(
                    session, new Act.Await(id, Names.NONE, message, new long[] {result}, 1, Act.Await.NEVER), null);
        } else {
            set(session, as(SessionRows.REPEATED, once), lifetimeMillis);
        }
    }

    void renew(long session, String key) {
        Value now = new Value(new Encoder().number(store.timeMillis()).finish(), Value.EMPTY.references());
        heap.put(session, session, SessionRows.key(SessionRows.REPEATED, key), now);
    }

    /** A timer of format 1 or 2 names the first row too, and was set when the request came. */
    void resume(long session, byte[] row) {
        if (row[0] == SessionRows.REPEATED) {
            expire(session, row);
            return;
        }
        Value first = heap.row(session, row);
        if (first != null) {
            start(session, row, first.references()[0]);
        }
    }

    private void expire(long session, byte[] repeated) {
        Value last = heap.row(session, repeated);
        if (last != null) {
            heap.put(session, session, repeated, null);
            long leftMillis = leaps.remainingMillis(Decoder.whole(last.bytes(), Decoder::number), lifetimeMillis);
            if (leftMillis > 0) {
                set(session, repeated, leftMillis);
                return;
            }
        }
        heap.put(session, session, as(SessionRows.ONCE, repeated), null);
    }

    private void set(long session, byte[] row, long afterMillis) {
        long[] none = Value.EMPTY.references();
        continuations.keep(
                session,
                store.fresh(Names.Kind.RECORD),
                new Continuation(
                        Names.NONE, new Value(row, none), none, store.timeMillis() + afterMillis, null, false));
    }

    private static byte[] as(byte kind, byte[] row) {
        byte[] other = row.clone();
        other[0] = kind;
        return other;
    }
}
