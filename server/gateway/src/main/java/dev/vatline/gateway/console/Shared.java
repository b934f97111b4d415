package dev.vatline.gateway.console;

import dev.vatline.platform.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One reading for all who ask while it is under way or fresh, so that many viewers cost no more than one. */
final class Shared<T> {
    private final Duration freshness;
    private final Consumer<Consumer<T>> reader;
    private @Nullable CompletableFuture<T> latest;
    private long askedNanos;

    Shared(Duration freshness, Consumer<Consumer<T>> reader) {
        this.freshness = freshness;
        this.reader = reader;
    }

    /** Any web loop may ask. The result completes on that loop, so nothing is formatted on a kernel's. */
    synchronized CompletableFuture<T> get(Loop loop) {
        if (latest == null || (latest.isDone() && loop.steadyNanos() - askedNanos > freshness.toNanos())) {
            askedNanos = loop.steadyNanos();
            latest = new CompletableFuture<>();
            reader.accept(latest::complete);
        }
        return latest.thenApplyAsync(value -> value, loop::execute);
    }
}
