package dev.vatline.kernel.link;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Versions;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;

/**
 * A logical clock that only the sending of an {@code end} advances, and that {@linkplain ClockedPackets no frame outruns}. Requests to create or end a vat are
 * stamped with it. So a creation that follows an {@code end}, by any path through the cluster, has at least that end's stamp, and an
 * {@code end} that follows a creation has a higher one. See journal/design/ends-and-creations.md.
 */
public final class EndClock {
    /** The stamp of a request that follows no end, and of every request before cluster version 7. */
    public static final long NONE = 0;

    private static final byte[] KEY = {Space.HEADER.code(), 'E'};

    /** So a burst of ends does not run ahead of the time. */
    private static final long TICKS_PER_MILLI = 1000;

    /** Whatever a peer says, there is room to advance. */
    private static final long MOST_HEARD = Long.MAX_VALUE / 2;

    private final Store store;
    private long value;

    public EndClock(Store store) {
        this.store = store;
        byte[] row = store.rows().get(KEY);
        value = row == null ? NONE : Decoder.whole(row, Decoder::amount);
    }

    /** It is also the stamp of a creation. */
    public long value() {
        return value;
    }

    /** The time puts it after the creations that its sender has heard of outside the cluster. No vat's safety rests on that. */
    public long stampEnd() {
        if (store.version() < Versions.V7) {
            return NONE;
        }
        advanceTo(Math.max(value + 1, store.timeMillis() * TICKS_PER_MILLI));
        return value;
    }

    void hear(long peers) {
        if (peers > value) {
            advanceTo(Math.max(value, Math.min(peers, MOST_HEARD)));
        }
    }

    private void advanceTo(long later) {
        value = later;
        store.rowsToChange().put(KEY, new Encoder().number(value).finish());
    }
}
