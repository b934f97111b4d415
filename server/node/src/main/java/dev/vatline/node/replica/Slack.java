package dev.vatline.node.replica;

import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.load.Backlogs;
import dev.vatline.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a spread kernel's leader is behind, and whether its follower has the time to lead in that one's place. See
 * journal/design/starved-leaders.md.
 */
final class Slack {
    /** A kernel is behind once work has waited for this long without a break. */
    private static final long BEHIND_NANOS = 500_000_000;

    /** A kernel that falls behind on a starved machine needs about 60% of a healthy loop. */
    private static final double MOST_BUSY_SHARE = 0.4;

    private static final long PERIOD_NANOS = 1_000_000_000;

    private final Loop loop;
    private final Backlogs node;
    private long periodNanos;
    private long busyNanos;
    private boolean isLoopBusy;
    private boolean isBehind;

    Slack(Loop loop, Backlogs node) {
        this.loop = loop;
        this.node = node;
        periodNanos = loop.steadyNanos();
        busyNanos = loop.busyNanos();
    }

    /** @param driver of the spread kernel, if that runs here */
    void tick(@Nullable KernelDriver driver) {
        isBehind = driver != null && driver.behindNanos() >= BEHIND_NANOS;
        if (isBehind) {
            node.noteBehind();
        }
        long nanos = loop.steadyNanos() - periodNanos;
        if (nanos >= PERIOD_NANOS) {
            isLoopBusy = (double) (loop.busyNanos() - busyNanos) > MOST_BUSY_SHARE * (double) nanos;
            periodNanos += nanos;
            busyNanos = loop.busyNanos();
        }
    }

    boolean isBehind() {
        return isBehind;
    }

    boolean isAmple() {
        return !isLoopBusy && !node.isRecent();
    }
}
