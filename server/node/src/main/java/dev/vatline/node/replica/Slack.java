package dev.vatline.node.replica;

import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.load.Backlogs;
import dev.vatline.node.load.BusySpell;
import dev.vatline.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a spread kernel's leader is behind, and whether its follower has the time to lead in that one's place. See
 * journal/design/starved-leaders.md.
 */
final class Slack {
    /** A kernel that falls behind on a starved machine needs about 60% of a healthy loop. */
    private static final double MOST_BUSY_SHARE = 0.4;

    /** A loop that is less busy than this in a second says too little about its machine. */
    private static final long LEAST_BUSY_NANOS = 200_000_000;

    private final Loop loop;
    private final Backlogs node;
    private final BusySpell spell;
    private long busyNanos;
    private long ranNanos;
    private boolean isLoopBusy;
    private boolean isBehind;

    Slack(Loop loop, Backlogs node) {
        this.loop = loop;
        this.node = node;
        spell = new BusySpell(loop, MOST_BUSY_SHARE);
    }

    /**
     * Once a second.
     *
     * @param driver of the spread kernel, if that runs here
     */
    void tick(@Nullable KernelDriver driver) {
        isBehind = driver != null && driver.behindNanos() > 0;
        double lostShare = takeLostShare();
        if (driver != null) {
            node.note(isBehind, lostShare);
        }
        isLoopBusy = spell.nanos() > 0;
    }

    boolean isBehind() {
        return isBehind;
    }

    boolean isAmple() {
        return !isLoopBusy && node.isLeadingWell();
    }

    /** For what share of its busy time, since the last call, the loop had no processor. */
    private double takeLostShare() {
        long busy = loop.busyNanos() - busyNanos;
        long ran = node.cpu().threadNanos() - ranNanos;
        busyNanos += busy;
        ranNanos += ran;
        return busy < LEAST_BUSY_NANOS ? 0 : 1 - (double) ran / (double) busy;
    }
}
