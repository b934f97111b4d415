package dev.vatline.audit.cluster;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Every wait in the audit has an end. */
public final class Waiting {
    /** Longer than any fault and its recovery. What has not come by then counts as lost. */
    public static final Duration PATIENCE = Duration.ofSeconds(90);

    private Waiting() {}

    /** Runs work on a thread of its own. */
    public static <T> CompletableFuture<T> begin(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, Thread.ofPlatform().daemon()::start);
    }

    public static CompletableFuture<Void> start(Runnable work) {
        return CompletableFuture.runAsync(work, Thread.ofPlatform().daemon()::start);
    }

    public static <T> T join(CompletableFuture<T> future) {
        return future.copy().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
    }

    /** Whether it completes within that time. */
    public static boolean comes(CompletableFuture<?> future, Duration limit) {
        return future.handle((_, _) -> true)
                .completeOnTimeout(false, limit.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** The first reading that is as wanted, or the last one. */
    public static <T> T poll(int gapMillis, Supplier<T> reading, Predicate<T> isWanted) {
        Instant deadline = Instant.now().plus(PATIENCE);
        T value = reading.get();
        while (!isWanted.test(value) && Instant.now().isBefore(deadline)) {
            sleep(gapMillis);
            value = reading.get();
        }
        return value;
    }

    public static void sleep(int millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException error) {
            throw new IllegalStateException(error);
        }
    }
}
