package dev.vatline.node.load;

import dev.vatline.platform.Loop;
import java.util.function.LongSupplier;

/**
 * Says for how long a loop has been busy for more than some share of its time. Time that the machine takes from a loop at work
 * counts as busy. Each question may end a period, so the answer is as fine as the questions are frequent. Only that loop may ask.
 */
public final class BusySpell {
    private static final long SHORTEST_PERIOD_NANOS = 500_000_000;

    private final Loop loop;
    private final LongSupplier busyClock;
    private final double share;
    private long periodStartNanos;
    private long busyNanos;
    private long spellNanos;

    public BusySpell(Loop loop, double share) {
        this(loop, loop::busyNanos, share);
    }

    /** @param busyClock runs during the time that counts as busy */
    public BusySpell(Loop loop, LongSupplier busyClock, double share) {
        this.loop = loop;
        this.busyClock = busyClock;
        this.share = share;
        periodStartNanos = loop.steadyNanos();
        busyNanos = busyClock.getAsLong();
    }

    /** Zero if the loop had time to spare in the last period. */
    public long nanos() {
        long periodNanos = loop.steadyNanos() - periodStartNanos;
        if (periodNanos >= SHORTEST_PERIOD_NANOS) {
            boolean isBusy = (double) (busyClock.getAsLong() - busyNanos) > share * (double) periodNanos;
            spellNanos = isBusy ? spellNanos + periodNanos : 0;
            periodStartNanos += periodNanos;
            busyNanos = busyClock.getAsLong();
        }
        return spellNanos;
    }
}
