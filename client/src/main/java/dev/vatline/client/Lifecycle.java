package dev.vatline.client;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.platform.Loop;
import dev.vatline.runtime.host.HostDirectory;
import dev.vatline.values.Outcomes;
import dev.vatline.values.References;
import dev.vatline.wire.Outcome;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Starts a client's session, and ends it. */
final class Lifecycle {
    private final ClientOptions options;
    private final Environment environment;
    private final Session session;

    /** A short session that asks the directory which kernel has a lasting one. */
    private volatile @Nullable Session scout;

    Lifecycle(ClientOptions options, Environment environment, Session session) {
        this.options = options;
        this.environment = environment;
        this.session = session;
    }

    void start() {
        var _ = session.ended.thenAccept(reason -> {
            Session unfinished = scout;
            if (unfinished != null) {
                unfinished.end(reason);
            }
            environment.threads().shutDown();
        });
        String name = options.session();
        session.onLoop(name == null ? session::start : () -> findSession(name));
    }

    /** Ends the session unless it starts in time. */
    void limitStart() {
        session.onLoop(() -> {
            var timer = environment.loop().schedule(Waits.nanos(options.patience()), () -> {
                String trouble = Objects.requireNonNullElse(scout, session).line.trouble();
                session.end(Failures.notRun("Unreachable", "no session after " + patience() + "; " + trouble));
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
        boolean endedBefore = session.ended.isDone();
        environment.threads().block(session.ended);
        if (!endedBefore && session.lostWork()) {
            Outcome.Failure reason = session.ended.join();
            throw Outcomes.toFailure(Failures.unknown(
                    "NotSaved",
                    reason.equals(Failures.CLOSED)
                            ? "some sends were still not saved after " + patience() + "; " + session.line.trouble()
                            : "some sends may not have been saved: " + reason.message()));
        }
    }

    void abort() {
        var _ = session.deliveries.stop();
        session.scope.intake.close(Failures.CLOSED);
        session.onLoop(this::giveUp);
    }

    Loop.Timer giveUpLater() {
        return environment.loop().schedule(Waits.nanos(options.patience()), this::giveUp);
    }

    private void giveUp() {
        session.end(Failures.CLOSED);
    }

    /** A lasting session stays in the kernel where it was first opened, whichever region its next process is in. */
    private void findSession(String name) {
        Session asking = new Session(options.named(null), environment);
        scout = asking;
        asking.start();
        Promise<Integer> kernel = new HostDirectory(asking.scope, 0, "").claimSession(name);
        Held answer = asking.scope.own(Objects.requireNonNull(References.handleOf(kernel)));
        var _ = answer.whenSettled()
                .thenRun(() -> session.onLoop(() -> {
                    asking.onLoop(asking::leave);
                    Failure failure = kernel.failure().orElse(null);
                    if (failure != null) {
                        session.end(Failures.notRun(failure.type(), failure.message()));
                        return;
                    }
                    scout = null;
                    session.route.learn(asking.route.map());
                    session.route.use(kernel.get());
                    session.start();
                }));
    }

    private String patience() {
        return options.patience().toMillis() + " ms";
    }
}
