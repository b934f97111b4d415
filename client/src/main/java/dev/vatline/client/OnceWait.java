package dev.vatline.client;

import dev.vatline.platform.Loop;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Values;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one call of {@code once} waits for, in its caller, before its request is sent: the promises from outside its block. The
 * request's fingerprint is then complete, and its calls go straight to their objects, so later calls follow the key's first request
 * even if this one is skipped. Nothing is held back in the client, so nothing can pass the request.
 */
final class OnceWait {
    static final Duration USUAL_TIMEOUT = Duration.ofMinutes(5);

    private static final long WARNING_NANOS = Duration.ofMinutes(1).toNanos();
    private static final Logger LOG = LoggerFactory.getLogger(OnceWait.class);

    private final Incarnation session;
    private final Environment environment;
    private final Draft request;
    private final String key;
    private final Duration timeout;

    /** Completes when the time is up, or the wait has ended. */
    private final CompletableFuture<Void> over = new CompletableFuture<>();

    private boolean hasBegun;
    private volatile Supplier<String> awaited = () -> "";

    OnceWait(Incarnation session, Environment environment, Draft request, Duration timeout) {
        this.session = session;
        this.environment = environment;
        this.request = request;
        this.timeout = timeout;
        key = Objects.requireNonNull(request.once).key();
    }

    /** Returns once the request may be sent, or the session has ended. */
    void run() {
        try {
            List<Held> promises = request.awaitable();
            if (promises.stream().anyMatch(Held::isUnsettled)) {
                Map<OwnPromise, Draft> stages = request.stageDecisions();
                promises.forEach(promise -> unblock(promise, stages));
                promises.forEach(this::await);
            }
            Lookup.awaitedBy(promises).forEach(this::await);
            if (session.isLasting()) {
                waitFor(session.ready, () -> "its session");
                if (session.earlyKeys.mayHave(key)) {
                    waitFor(
                            session.earlyKeys.whenUnderWay(key, over),
                            () -> "the promises of the first request with that key, which a client of 0.5.0 sent");
                }
            }
        } finally {
            over.complete(null);
        }
    }

    /**
     * Sends the decisions that a promise needs of stages that completed in the block. Any other stays behind the block's calls,
     * since it may be the answer that says that they were made.
     */
    private void unblock(Held promise, Map<OwnPromise, Draft> stages) {
        OwnPromise needed = OwnPromise.undecidedFor(promise);
        while (needed != null && stages.containsKey(needed)) {
            session.scope.submit(stages.remove(needed));
            needed = OwnPromise.undecidedFor(promise);
        }
        if (needed != null && needed.isMadeBy(request.caller)) {
            throw new IllegalStateException("once would wait for a promise that this thread has made and not decided:"
                    + " decide it first, or await it if another thread will. Nothing was sent");
        }
    }

    private void await(Held promise) {
        if (promise.isUnsettled()) {
            try {
                waitFor(promise.whenSettled(), () -> "a promise from outside its block, " + promise.show());
            } finally {
                promise.stopWaiting();
            }
        }
    }

    private void waitFor(CompletableFuture<?> event, Supplier<String> what) {
        if (event.isDone()) {
            return;
        }
        if (!environment.threads().mayPace()) {
            throw new IllegalStateException(
                    "once would wait for " + what.get() + ", and a callback or a method of a client"
                            + " with no threads cannot wait: get the reference inside the block. Nothing was sent");
        }
        awaited = what;
        if (!hasBegun) {
            hasBegun = true;
            long nanos = ProgramWaits.nanos(timeout);
            session.onLoop(() -> watch(nanos));
        }
        environment.threads().stall(CompletableFuture.anyOf(event, over));
        if (!event.isDone()) {
            // An earlier attempt with the key may have run.
            throw Outcomes.toFailure(ClientFailures.unknown(
                    "Timeout",
                    "this attempt with the key " + Values.quote(key) + " was not sent: it waited " + timeout.toMillis()
                            + " ms for " + what.get()));
        }
    }

    private void watch(long leftNanos) {
        Loop.Timer timer = environment.loop().schedule(Math.clamp(leftNanos, 0, WARNING_NANOS), () -> {
            if (leftNanos <= WARNING_NANOS) {
                over.complete(null);
            } else {
                LOG.warn(
                        "once with the key {} still waits for {}. That must not depend on the block, or on what its thread"
                                + " does next",
                        Values.quote(key),
                        awaited.get());
                watch(leftNanos - WARNING_NANOS);
            }
        });
        var _ = over.thenRun(() -> session.onLoop(timer::cancel));
    }
}
