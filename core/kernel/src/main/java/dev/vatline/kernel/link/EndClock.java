package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Versions;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;

/**
 * A logical clock that the sending of an {@code end} advances, and that {@linkplain ClockedPackets no frame outruns}. Requests to create or end a vat are
 * stamped with it. So a creation that follows an {@code end}, by any path through the cluster, has at least that end's stamp, and an
 * {@code end} that follows a creation has a higher one. The time orders those that nothing in the cluster links.
 * See journal/design/ends-and-creations.md.
 */
public final class EndClock {
    /** Its value before cluster version 7. */
    static final long NONE = 0;

    private static final byte[] KEY = {Space.HEADER.code(), 'E'};

    /** So a creation does not refuse a later end from a kernel whose time is behind by this much. */
    private static final long CREATION_LAG_MILLIS = 2000;

    /** Every peer must be told of a change, so creations make one only this often. */
    private static final long CREATION_STEP_MILLIS = 1000;

    /** Whatever a peer says, there is room to advance. */
    private static final long MOST_HEARD = Long.MAX_VALUE / 2;

    private final Store store;
    private long value;

    public EndClock(Store store) {
        this.store = store;
        byte[] row = store.rows().get(KEY);
        value = row == null ? NONE : Decoder.whole(row, Decoder::amount);
    }

    /** No creation that has led to anything in this kernel has a higher stamp. */
    public long value() {
        return value;
    }

    /** The time puts it after the ends that were sent some seconds ago, and that this kernel has not heard of. */
    public Stamp stampCreation(long waitedMillis) {
        long pastMillis = store.timeMillis() - CREATION_LAG_MILLIS;
        return stamp((pastMillis - pastMillis % CREATION_STEP_MILLIS) * Stamp.TICKS_PER_MILLI, waitedMillis);
    }

    /** The time puts it after the creations that its sender has heard of outside the cluster. */
    public Stamp stampEnd(long waitedMillis) {
        return stamp(Math.max(value + 1, store.timeMillis() * Stamp.TICKS_PER_MILLI), waitedMillis);
    }

    void hear(long peers) {
        advanceTo(Math.min(peers, MOST_HEARD));
    }

    private Stamp stamp(long least, long waitedMillis) {
        if (store.version() < Versions.V7) {
            return Stamp.NONE;
        }
        advanceTo(least);
        return new Stamp(value, waitedMillis);
    }

    private void advanceTo(long least) {
        if (least > value) {
            value = least;
            store.rowsToChange().put(KEY, new Encoder().number(value).finish());
        }
    }
}
