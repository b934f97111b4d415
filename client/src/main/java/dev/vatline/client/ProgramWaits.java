package dev.vatline.client;

import dev.vatline.api.Promise;
import dev.vatline.values.NameHandle;
import dev.vatline.values.Outcomes;
import dev.vatline.values.References;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How the program waits. The futures inside a client complete on its loop, so the program never gets one: it gets a copy
 * that the callback thread completes.
 */
final class ProgramWaits {
    private static final Duration CENTURY = Duration.ofDays(36_500);

    private final Incarnation session;
    private final Environment environment;

    ProgramWaits(Incarnation session, Environment environment) {
        this.session = session;
        this.environment = environment;
    }

    <T extends @Nullable Object> T await(Promise<T> promise, @Nullable Duration timeout) {
        refuseInBlock("await");
        CompletableFuture<Void> settled = whenSettled(promise);
        try {
            waitFor(promise, timeout == null || settled.isDone() ? settled : within(timeout, settled));
        } finally {
            if (!settled.isDone()) {
                stopWaiting(promise);
            }
        }
        if (timeout != null && !promise.isSettled()) {
            throw Outcomes.toFailure(
                    ClientFailures.unknown("Timeout", "no answer after " + timeout.toMillis() + " ms for " + promise));
        }
        return promise.get();
    }

    private CompletableFuture<Void> within(Duration timeout, CompletableFuture<Void> settled) {
        CompletableFuture<Void> either = settled.copy();
        session.onLoop(() -> {
            var timer = environment.loop().schedule(nanos(timeout), () -> either.complete(null));
            var _ = either.thenRun(() -> session.onLoop(timer::cancel));
        });
        return either;
    }

    <T extends @Nullable Object> CompletableFuture<T> future(Promise<T> promise) {
        // The look counts from when it settles, since the client may close before the callback runs.
        var isGivenUp = new AtomicBoolean();
        CompletableFuture<Void> settled = whenSettled(promise);
        CompletableFuture<T> future = forProgram(
                settled.thenRun(() -> {
                    var _ = isGivenUp.get() || promise.isSettled();
                }),
                () -> {
                    if (isGivenUp.get()) {
                        throw new CancellationException();
                    }
                    return promise.get();
                });
        var _ = future.whenComplete((_, _) -> {
            if (!settled.isDone()) {
                isGivenUp.set(true);
                stopWaiting(promise);
            }
        });
        return future;
    }

    CompletableFuture<Void> whenSaved() {
        refuseInBlock("waiting for a save");
        return session.scope.whenSaved(session.scope.caller());
    }

    /** A future for the program, which has the value once {@code inner} has completed. */
    <T extends @Nullable Object> CompletableFuture<T> forProgram(CompletableFuture<?> inner, Supplier<T> value) {
        CompletableFuture<T> outer = new CompletableFuture<>();
        Runnable complete = () -> {
            try {
                stall(inner);
                outer.complete(value.get());
            } catch (RuntimeException error) {
                outer.completeExceptionally(error);
            }
        };
        if (inner.isDone()) {
            complete.run();
        } else {
            var _ = inner.whenComplete(
                    (_, _) -> environment.threads().callbacks().execute(complete));
        }
        return outer;
    }

    /** Waits for a future of the client's own, which no callback can help to complete, and throws its failure. */
    void stall(CompletableFuture<?> inner) {
        environment.threads().stall(inner);
        try {
            inner.join();
        } catch (CompletionException error) {
            throw error.getCause() instanceof RuntimeException cause ? cause : error;
        }
    }

    /** No wait is longer than a century, so that a clock can add it. */
    static long nanos(Duration wait) {
        return (wait.compareTo(CENTURY) > 0 ? CENTURY : wait).toNanos();
    }

    void refuseInBlock(String what) {
        if (session.scope.caller().block != null) {
            throw new IllegalStateException(what + " cannot be used in a block of calls, which is sent when it ends");
        }
    }

    private void waitFor(Promise<?> promise, CompletableFuture<Void> done) {
        if (References.handleOf(promise) instanceof Held held && held.isRoom) {
            environment.threads().stall(done);
        } else {
            environment.threads().block(done);
        }
    }

    private static void stopWaiting(Promise<?> promise) {
        if (References.handleOf(promise) instanceof Held held) {
            held.stopWaiting();
        }
    }

    private CompletableFuture<Void> whenSettled(Promise<?> promise) {
        NameHandle handle = References.handleOf(promise);
        return handle == null
                ? CompletableFuture.completedFuture(null)
                : session.scope.own(handle).whenSettled();
    }
}
