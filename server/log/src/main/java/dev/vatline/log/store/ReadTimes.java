package dev.vatline.log.store;

import java.util.concurrent.atomic.AtomicLong;

/** How long a checkpoint's latest reads have waited for the disk. The system's cache cannot be asked, so it goes by their times. Any thread may use it. */
final class ReadTimes {
    /** A read that is quicker than this has not waited. */
    private static final long LEAST_WAIT_NANOS = 60_000;

    /** A pause of the whole process must not pass for a slow disk. */
    private static final long MOST_WAIT_NANOS = 1_000_000;

    /** About what it costs a loop to have a row fetched. */
    private static final long SLOW_MEAN_NANOS = 15_000;

    private static final int REMEMBERED_READS = 256;

    private final AtomicLong sumNanos = new AtomicLong();

    void add(long nanos) {
        long waitNanos = nanos < LEAST_WAIT_NANOS ? 0 : Math.min(nanos, MOST_WAIT_NANOS);
        sumNanos.addAndGet(waitNanos - sumNanos.get() / REMEMBERED_READS);
    }

    boolean areSlow() {
        return sumNanos.get() > SLOW_MEAN_NANOS * REMEMBERED_READS;
    }
}
