package dev.vatline.platform.netty;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Judges from recent blocking work whether the next will be brief enough for a loop to wait for. Any thread may use it. */
final class SyncTimeEstimate {
    private static final long BRIEF_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MOST_OWED_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier nowNanos;

    /** Slow work adds its excess, and brief work pays it off. */
    private final AtomicLong owedNanos = new AtomicLong();

    SyncTimeEstimate(LongSupplier nowNanos) {
        this.nowNanos = nowNanos;
    }

    void time(Runnable work) {
        long startNanos = nowNanos.getAsLong();
        work.run();
        long excessNanos = nowNanos.getAsLong() - startNanos - BRIEF_NANOS;
        owedNanos.updateAndGet(owed -> Math.clamp(owed + excessNanos, 0, MOST_OWED_NANOS));
    }

    boolean isLikely() {
        return owedNanos.get() == 0;
    }
}
