package dev.vatline.platform.netty;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * A second thread for a loop that runs a busy kernel. It reads, writes and encrypts for that loop's connections to other nodes.
 * Every packet then crosses between two threads, so a loop with time to spare keeps its connections. See
 * journal/design/couriers.md.
 */
final class Courier {
    static final long WINDOW_NANOS = 1_000_000_000;

    static final long VERDICT_NANOS = 10 * WINDOW_NANOS;

    /** A loop that dozes needs help from this busy share of its time. Help takes at most a third off that share. */
    private static final double NEEDY_SHARE = 0.35;

    private static final double RESTED_SHARE = 0.15;

    final NettyLoop thread;

    /** What it has read, and the loop has yet to take. */
    final AtomicLong waitingBytes = new AtomicLong();

    private final LongSupplier clock;
    private final LongSupplier busyClock;

    /** A loop that no longer leads makes no reviews, so each one's verdict runs out. */
    private volatile long neededUntilNanos;

    private long sinceNanos;
    private long sinceBusyNanos;

    Courier(NettyLoop thread, LongSupplier clock, LongSupplier busyClock) {
        this.thread = thread;
        this.clock = clock;
        this.busyClock = busyClock;
        sinceNanos = clock.getAsLong();
        sinceBusyNanos = busyClock.getAsLong();
        neededUntilNanos = sinceNanos;
    }

    /** Any thread may ask. */
    boolean isNeeded() {
        return neededUntilNanos - clock.getAsLong() > 0;
    }

    /** Is called on the loop, as each batch ends. */
    void review() {
        long nowNanos = clock.getAsLong();
        long busyNanos = busyClock.getAsLong();
        if (nowNanos - sinceNanos >= WINDOW_NANOS) {
            double share = (double) (busyNanos - sinceBusyNanos) / (double) (nowNanos - sinceNanos);
            boolean isBusy = share >= (isNeeded() ? RESTED_SHARE : NEEDY_SHARE);
            neededUntilNanos = isBusy ? nowNanos + VERDICT_NANOS : nowNanos;
            sinceNanos = nowNanos;
            sinceBusyNanos = busyNanos;
        }
    }
}
