package dev.vatline.node.load;

import dev.vatline.platform.Loop;

/**
 * Says for how long a loop has been busy for more than some share of its time. Time that the machine takes from a loop at work
 * counts as busy. Each question may end a period, so the answer is as fine as the questions are frequent. Only that loop may ask.
 */
public final class BusySpell {
    private static final long SHORTEST_PERIOD_NANOS = 500_000_000;

    private final Loop loop;
    private final double share;
    private long periodStartNanos;
    private long busyNanos;
    private long spellNanos;

    public BusySpell(Loop loop, double share) {
        this.loop = loop;
        this.share = share;
        periodStartNanos = loop.steadyNanos();
        busyNanos = loop.busyNanos();
    }

    /** Zero if the loop had time to spare in the last period. */
    public long nanos() {
        long periodNanos = loop.steadyNanos() - periodStartNanos;
        if (periodNanos >= SHORTEST_PERIOD_NANOS) {
            boolean isBusy = (double) (loop.busyNanos() - busyNanos) > share * (double) periodNanos;
            spellNanos = isBusy ? spellNanos + periodNanos : 0;
            periodStartNanos += periodNanos;
            busyNanos = loop.busyNanos();
        }
        return spellNanos;
    }
}
