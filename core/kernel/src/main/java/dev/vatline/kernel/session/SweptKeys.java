package dev.vatline.kernel.session;

import dev.vatline.base.Names;
import dev.vatline.kernel.store.Leaps;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.ObjectStore;
import dev.vatline.wire.Value;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One session's idempotency keys, as its {@link KeySweep} sees them. */
record SweptKeys(
        Store store, Leaps leaps, ObjectStore heap, Continuations continuations, long lifetimeMillis, long session)
        implements KeySweep.Keys {
    /** The key of the sweep's row, and the message of its step. */
    private static final byte[] SWEEP = {SessionRows.SWEEP};

    private static final byte[] FIRST_KEY = {SessionRows.ONCE};
    private static final byte[] PAST_KEYS = {SessionRows.REPEATED + 1};

    @Override
    public byte @Nullable [] progress() {
        Value row = heap.row(session, SWEEP);
        return row == null ? null : row.bytes();
    }

    @Override
    public void saveProgress(byte @Nullable [] progress) {
        heap.put(session, session, SWEEP, progress == null ? null : new Value(progress, Value.EMPTY.references()));
    }

    @Override
    public void saveStep(long afterMillis) {
        long[] none = Value.EMPTY.references();
        continuations.keep(
                session,
                store.fresh(Names.Kind.RECORD),
                new Continuation(
                        Names.NONE, new Value(SWEEP, none), none, store.timeMillis() + afterMillis, null, false));
    }

    @Override
    public byte @Nullable [] sweepPage(byte[] from, LongConsumer left) {
        List<Delivery.SavedRow> page =
                heap.rows(session, from.length == 0 ? FIRST_KEY : from, PAST_KEYS, KeySweep.PAGE_KEYS, false);
        for (Delivery.SavedRow row : page) {
            if (row.key()[0] == SessionRows.REPEATED || hasExpired(row.value(), left)) {
                heap.remove(session, session, row);
            }
        }
        return page.size() < KeySweep.PAGE_KEYS
                ? null
                : Arrays.copyOf(page.getLast().key(), page.getLast().key().length + 1);
    }

    private boolean hasExpired(Value row, LongConsumer left) {
        long sinceMillis =
                WaitingKeys.owns(row) ? SavedKey.WAITING : SavedKey.read(row).sinceMillis();
        if (sinceMillis == SavedKey.WAITING) {
            return false;
        } else if (leaps.remainingMillis(sinceMillis, lifetimeMillis) <= 0) {
            return true;
        }
        left.accept(sinceMillis);
        return false;
    }
}
