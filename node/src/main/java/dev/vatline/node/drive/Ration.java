package dev.vatline.node.drive;

import dev.vatline.log.Leadership;
import dev.vatline.platform.Loop;

/**
 * Lets heavy work into a kernel one portion for each commit. A small call needs several rounds of the loop and a sync in
 * each kernel that it passes, and would otherwise find megabytes ahead of it every time.
 */
final class Ration {
    private static final int PORTION_BYTES = 256 << 10;

    /** On a slow disk the next portion does not wait for the commit, since the loop has been free for long enough. */
    private static final long COMMIT_NANOS = 2_000_000;

    /** Heavy work is slowed by a log that others keep busy, and never stopped. */
    private static final long STRAIN_NANOS = 100_000_000;

    private final Loop loop;
    private final Leadership leadership;
    private long spentBytes;
    private long portionNanos;
    private int committingBatches;

    /** Those up to the last portion's. */
    private int awaitedBatches;

    Ration(Loop loop, Leadership leadership) {
        this.loop = loop;
        this.leadership = leadership;
        portionNanos = loop.steadyNanos() - STRAIN_NANOS;
    }

    boolean hasRoom() {
        if (spentBytes > 0) {
            return !isSpent();
        }
        long waitNanos = leadership.isStrained() ? STRAIN_NANOS : awaitedBatches > 0 ? COMMIT_NANOS : 0;
        return waitNanos == 0 || loop.steadyNanos() - portionNanos >= waitNanos;
    }

    void spend(long bytes) {
        spentBytes += bytes;
    }

    /** Whether the open batch ends a portion, and so should be sealed. */
    boolean isSpent() {
        return spentBytes >= PORTION_BYTES;
    }

    void sealed() {
        committingBatches++;
        if (isSpent()) {
            spentBytes = 0;
            portionNanos = loop.steadyNanos();
            awaitedBatches = committingBatches;
        }
    }

    /** Returns whether that was the last portion's batch. */
    boolean committed() {
        committingBatches--;
        return awaitedBatches > 0 && --awaitedBatches == 0;
    }
}
