package dev.vatline.platform.netty;

import java.util.function.Consumer;

/**
 * Notices when a connection carries batches that are a little too far apart for TCP's acknowledgments to wait for them. Those
 * then travel alone, and are over a third of its packets.
 */
final class WriteRhythm {
    private static final int WRITES = 32;
    private static final long SHORTEST_GAP_NANOS = 12_000_000;
    private static final long LONGEST_GAP_NANOS = 60_000_000;

    /** Smaller writes are single calls, which come at random. */
    private static final int BATCH_BYTES = 512;

    private final Consumer<Boolean> onChange;
    private long sinceNanos;
    private long bytes;
    private int writes;
    private boolean isSlowAndSteady;

    /** @param onChange hears whether the connection now has such a rhythm */
    WriteRhythm(long nowNanos, Consumer<Boolean> onChange) {
        this.onChange = onChange;
        sinceNanos = nowNanos;
    }

    void wrote(int writtenBytes, long nowNanos) {
        bytes += writtenBytes;
        if (++writes < WRITES) {
            return;
        }
        long gapNanos = (nowNanos - sinceNanos) / WRITES;
        boolean fits = gapNanos >= SHORTEST_GAP_NANOS && gapNanos <= LONGEST_GAP_NANOS && bytes / WRITES >= BATCH_BYTES;
        sinceNanos = nowNanos;
        bytes = 0;
        writes = 0;
        if (fits != isSlowAndSteady) {
            isSlowAndSteady = fits;
            onChange.accept(fits);
        }
    }
}
