package dev.vatline.bench.load;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Starts operations on a schedule that does not depend on how earlier ones went. Each is timed from when it should have
 * started, so a stall counts against all that it delayed.
 */
public final class OpenLoop {
    /** One operation. It must not wait for its answer. */
    public interface Operation {
        void start(long number, long scheduledNanos);
    }

    private OpenLoop() {}

    /** Starts {@code count} operations at even intervals, unless {@code stop} says so first. */
    public static void run(double perSecond, long count, BooleanSupplier stop, Operation operation) {
        long startNanos = System.nanoTime();
        for (long number = 0; number < count && !stop.getAsBoolean(); number++) {
            long scheduledNanos = startNanos + (long) (number * 1e9 / perSecond);
            sleepUntil(scheduledNanos);
            operation.start(number, scheduledNanos);
        }
    }

    public static void sleep(Duration length) {
        sleepUntil(System.nanoTime() + length.toNanos());
    }

    public static void sleepUntil(long nanos) {
        for (long left = nanos - System.nanoTime(); left > 0; left = nanos - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }
}
