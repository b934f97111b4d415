package dev.vatline.log.store;

/** How long a checkpoint's latest reads have waited for the disk. The system's cache cannot be asked, so it goes by their times. Any thread may use it. */
final class ReadTimes {
    /** A read that is quicker than this has not waited. */
    private static final long LEAST_WAIT_NANOS = 60_000;

    /** A pause of the whole process must not pass for a slow disk. */
    private static final long MOST_WAIT_NANOS = 1_000_000;

    /** About what it costs a loop to have a row fetched. */
    private static final long SLOW_MEAN_NANOS = 15_000;

    private static final int REMEMBERED_READS = 256;

    /** Waits are forgotten at one part in this many of the time between reads. A rare read is long on any disk, and holds nobody up. */
    private static final int IDLE_NANOS_PER_WAIT = 100;

    private long sumNanos;
    private long lastEndNanos;

    synchronized void add(long startNanos, long endNanos) {
        long nanos = endNanos - startNanos;
        long keptNanos = sumAt(startNanos);
        sumNanos = keptNanos
                - keptNanos / REMEMBERED_READS
                + (nanos < LEAST_WAIT_NANOS ? 0 : Math.min(nanos, MOST_WAIT_NANOS));
        lastEndNanos = endNanos;
    }

    synchronized boolean areSlow(long nowNanos) {
        return sumAt(nowNanos) > SLOW_MEAN_NANOS * REMEMBERED_READS;
    }

    private long sumAt(long nanos) {
        return sumNanos - Math.clamp((nanos - lastEndNanos) / IDLE_NANOS_PER_WAIT, 0, sumNanos);
    }
}
