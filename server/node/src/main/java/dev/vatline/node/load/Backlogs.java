package dev.vatline.node.load;

import dev.vatline.platform.Loop;
import java.util.concurrent.atomic.AtomicLong;

/** Remembers how the spread kernels that this node leads have lately fared. Each is noted once a second. Any loop may use it. */
public final class Backlogs {
    /** A note stands until the next is overdue. */
    private static final long PRESENT_MILLIS = 1_500;

    /** A node that has just caught up has no time to spare for another's kernel. */
    private static final long RECENT_MILLIS = 5_000;

    /** A loop is short of a processor if the machine takes this share of its busy time. */
    private static final double STARVED_SHARE = 0.25;

    private final Loop clock;
    private final AtomicLong starvedSeconds = new AtomicLong();
    private final Cpu cpu;
    private volatile long ledMillis;
    private volatile long strainedMillis;
    private volatile long behindMillis;
    private volatile double lostShare;
    private volatile boolean isCrowded;

    public Backlogs(Loop clock, Cpu cpu) {
        this.cpu = cpu;
        this.clock = clock;
        ledMillis = clock.steadyMillis() - RECENT_MILLIS;
        strainedMillis = ledMillis;
        behindMillis = ledMillis;
    }

    public Cpu cpu() {
        return cpu;
    }

    /** Notes one second of a kernel, and for what share of its busy time its loop had no processor. */
    public void note(boolean isBehind, double lost) {
        long nowMillis = clock.steadyMillis();
        ledMillis = nowMillis;
        if (isBehind || lost >= STARVED_SHARE) {
            strainedMillis = nowMillis;
        }
        if (isBehind) {
            behindMillis = nowMillis;
        }
        if (isBehind && lost >= STARVED_SHARE) {
            lostShare = lost;
            starvedSeconds.incrementAndGet();
        }
    }

    /** A node that leads nothing proves nothing: its code may be cold, and some hosts take time only from a busy machine. */
    public boolean isLeadingWell() {
        return clock.steadyMillis() - ledMillis < PRESENT_MILLIS
                && clock.steadyMillis() - strainedMillis >= RECENT_MILLIS;
    }

    /** Whether the machine's cores had no time for another busy kernel in the last second. */
    public boolean isCrowded() {
        return isCrowded;
    }

    void setCrowded(boolean value) {
        isCrowded = value;
    }

    boolean isPresent() {
        return clock.steadyMillis() - behindMillis < PRESENT_MILLIS;
    }

    /** In how many seconds a kernel has been behind while its loop was short of a processor. */
    long starvedSeconds() {
        return starvedSeconds.get();
    }

    /** In the last of those. */
    double lostShare() {
        return lostShare;
    }
}
