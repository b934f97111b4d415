package dev.vatline.client;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.platform.Loop;
import dev.vatline.values.Outcomes;
import dev.vatline.values.References;
import dev.vatline.wire.Outcome;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a client's session, and ends it. */
final class Lifecycle {
    private static final long CLAIM_AGAIN_NANOS = 1_000_000_000;
    private static final Logger LOG = LoggerFactory.getLogger(Lifecycle.class);

    private final ClientOptions options;
    private final Environment environment;
    private final Incarnation session;

    /** A short session that asks the directory which kernel has a lasting one. */
    private volatile @Nullable Incarnation scout;

    /** Completes when both sessions have ended. */
    private final CompletableFuture<Void> gone = new CompletableFuture<>();

    /** Whether the program has closed or aborted it, and so knows what may be lost. */
    private final AtomicBoolean isClosed = new AtomicBoolean();

    Lifecycle(ClientOptions options, Environment environment, Incarnation session) {
        this.options = options;
        this.environment = environment;
        this.session = session;
    }

    void start() {
        var _ = session.ended.thenAccept(reason -> {
            Incarnation unfinished = scout;
            if (unfinished == null) {
                gone.complete(null);
                return;
            }
            var _ = unfinished.ended.thenRun(() -> gone.complete(null));
            if (reason.equals(ClientFailures.CLOSED)) {
                unfinished.onLoop(unfinished::leave);
            } else {
                unfinished.end(reason);
            }
        });
        var _ = gone.thenRun(environment.threads()::shutDown);
        String name = options.session();
        session.onLoop(session::noteOpened);
        session.onLoop(name == null ? session::start : () -> findSession(name));
    }

    /** Ends the session unless it starts in time. */
    void limitStart() {
        session.onLoop(() -> {
            var timer = environment.loop().schedule(ProgramWaits.nanos(options.patience()), () -> {
                Incarnation asking = scout;
                String trouble = asking != null && asking.ready.isDone() && asking.line.isOpen()
                        ? "the directory's shard for its name does not answer"
                        : Objects.requireNonNullElse(asking, session).line.trouble();
                session.end(ClientFailures.notRun("Unreachable", "no session after " + patience() + "; " + trouble));
            });
            var _ = session.ready.thenRun(timer::cancel);
        });
    }

    /** @param fromExportedMethod whether the caller is the exported method that is running, which it cannot wait for */
    void close(boolean fromExportedMethod) {
        CompletableFuture<Void> running = session.deliveries.stop();
        session.onLoop(this::giveUpLater);
        var _ = (fromExportedMethod ? CompletableFuture.completedFuture(null) : running)
                .thenRun(() -> session.onLoop(session::leave));
        // Its patience bounds this. A program that is being shut down is often interrupted, and must still save its
        // sends.
        environment.threads().blockUninterruptibly(gone);
        if (isClosed.getAndSet(true)) {
            return;
        }
        if (session.lostWork() || session.scope.late.isAnyUnheard()) {
            Outcome.Failure reason = session.ended.join();
            throw Outcomes.toFailure(ClientFailures.unknown(
                    "NotSaved",
                    reason.equals(ClientFailures.CLOSED)
                            ? "some sends were still not saved after " + patience() + "; " + session.line.trouble()
                            : "some sends may not have been saved: " + reason.message()));
        }
        Outcome.Failure refusal = session.refusals.untold();
        if (refusal != null) {
            throw Outcomes.toFailure(
                    ClientFailures.unknown("NotSaved", "a send with no result was refused: " + refusal.message()));
        }
    }

    void abort() {
        isClosed.set(true);
        var _ = session.deliveries.stop();
        session.scope.intake.close(ClientFailures.CLOSED);
        session.onLoop(this::giveUp);
    }

    void giveUpLater() {
        Loop.Timer timer = environment.loop().schedule(ProgramWaits.nanos(options.patience()), () -> {
            LOG.warn("No kernel confirmed the close within {}, so the session stays until it expires", patience());
            giveUp();
        });
        var _ = gone.thenRun(timer::cancel);
    }

    private void giveUp() {
        Incarnation unfinished = scout;
        if (unfinished != null) {
            unfinished.end(ClientFailures.CLOSED);
        }
        session.end(ClientFailures.CLOSED);
    }

    /** A lasting session stays in the kernel where it was opened until it expires, whichever region its next process is in. */
    private void findSession(String name) {
        Incarnation asking = new Incarnation(options.named(null), environment);
        scout = asking;
        var _ = asking.ended.thenRun(() -> scout = asking.equals(scout) ? null : scout);
        asking.start();
        var search = new SessionSearch(session, asking.route, environment.loop());
        var _ = asking.ready.thenRun(search::beginLater);
        var _ = session.ready.thenRun(() -> asking.onLoop(asking::leave));
        Promise<Integer> kernel = asking.scope.directory().claimSession(name);
        Held answer = asking.scope.own(Objects.requireNonNull(References.handleOf(kernel)));
        var _ = answer.whenSettled()
                .thenRun(() -> session.onLoop(() -> {
                    // Read the failure before the asking session ends, or it would be listed as unobserved.
                    Failure failure = kernel.failure().orElse(null);
                    asking.onLoop(asking::leave);
                    search.stop();
                    if (!session.awaitsFirstGreeting()) {
                        return;
                    }
                    if (failure != null && (failure.type().equals("Abandoned") || asking.route.mustChooseAgain())) {
                        // The kernel that was asked has been lost, or the name's shard is on its way to another.
                        findSessionLater(name);
                        return;
                    }
                    if (failure != null) {
                        // Ending the session would cut the scout off before it has left.
                        var _ = asking.ended.thenRun(() -> session.onLoop(
                                () -> session.end(ClientFailures.notRun(failure.type(), failure.message()))));
                        return;
                    }
                    session.route.learn(asking.route.map());
                    session.route.use(kernel.get());
                    session.claimAgain = () -> findSessionLater(name);
                    session.start();
                }));
    }

    private void findSessionLater(String name) {
        environment.loop().schedule(CLAIM_AGAIN_NANOS, () -> {
            if (!session.ended.isDone()) {
                findSession(name);
            }
        });
    }

    private String patience() {
        return options.patience().toMillis() + " ms";
    }
}
