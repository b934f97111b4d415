package dev.vatline.kernel.flow;

import org.jspecify.annotations.Nullable;

/**
 * Spreads a short backlog over all flows. Equal shares put the whole of it on the most popular few, which then get next to nothing
 * until the kernel has caught up. So a flow that has waited far longer than is usual goes out of turn until it has no work left.
 *
 * <p>Such flows get at most half of the processor, and only at the start of a backlog, so one that lasts is shared equally. All
 * times are of work done. See journal/design/short-backlogs.md.
 */
final class Overdue {
    /** A flow is overdue once it has had work for this long, plus twice the usual wait. */
    private static final long LEAST_NANOS = 10_000_000;

    /** One that has had work for longer than this is busy by its own doing. */
    private static final long MOST_NANOS = 250_000_000;

    /** Work that has gone on for longer than this without a break is an overload. */
    private static final long SHORT_NANOS = 1_500_000_000;

    private static final int AVERAGED_PIECES = 16;

    /** A flow's place among those that can become overdue, which are in the order in which they woke. */
    static class Place {
        private Place earlier = this;
        private Place later = this;
        private long wokeNanos = -SHORT_NANOS;
    }

    /** Comes before the first place, and after the last. */
    private final Place ends = new Place();

    private long workedNanos;
    private long restedNanos;
    private long usualWaitNanos;

    /** Work that is done in turn earns it, and the rest spends it. */
    private long creditNanos;

    /**
     * The next piece is in turn, so a flow that goes first by its charges still does. One that has not woken lately gets no place,
     * since it may be what brings the backlog.
     */
    void woke(Place flow) {
        creditNanos = Math.min(creditNanos, 0);
        if (waitOf(flow) < SHORT_NANOS) {
            flow.earlier = ends.earlier;
            flow.later = ends;
            ends.earlier.later = flow;
            ends.earlier = flow;
        }
        flow.wokeNanos = workedNanos;
    }

    /** Says that no flow has work. */
    void rested() {
        restedNanos = workedNanos;
        usualWaitNanos = 0;
    }

    /** The flow that should go out of turn, if any. */
    @Nullable
    Place first() {
        if (creditNanos <= 0 || workedNanos - restedNanos > SHORT_NANOS) {
            return null;
        }
        while (!isEmpty() && waitOf(ends.later) > MOST_NANOS) {
            remove(ends.later);
        }
        return !isEmpty() && waitOf(ends.later) > LEAST_NANOS + 2 * usualWaitNanos ? ends.later : null;
    }

    void worked(Place flow, long nanos, boolean isInTurn) {
        if (isInTurn) {
            usualWaitNanos += (Math.min(waitOf(flow), MOST_NANOS) - usualWaitNanos) / AVERAGED_PIECES;
        }
        workedNanos += nanos;
        creditNanos = Math.min(creditNanos + (isInTurn ? nanos : -nanos), Costs.QUANTUM_NANOS);
    }

    void remove(Place flow) {
        flow.earlier.later = flow.later;
        flow.later.earlier = flow.earlier;
        flow.earlier = flow;
        flow.later = flow;
    }

    private boolean isEmpty() {
        return ends.later.equals(ends);
    }

    private long waitOf(Place flow) {
        return workedNanos - flow.wokeNanos;
    }
}
