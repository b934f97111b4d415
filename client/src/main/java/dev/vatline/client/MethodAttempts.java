package dev.vatline.client;

import dev.vatline.api.Failure;
import dev.vatline.api.Refusal;
import dev.vatline.base.Names;
import dev.vatline.values.Outcomes;
import dev.vatline.values.RemoteType;
import dev.vatline.values.ValueException;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Attempts a service's calls by running the methods of the program's object. */
record MethodAttempts(Incarnation session, Environment.Threads threads, ExportedObject.Target target)
        implements Worker.Attempts {
    private static final Logger LOG = LoggerFactory.getLogger(MethodAttempts.class);

    @Override
    public Worker.Attempt start(WorkerDesk.Job job, ServicePolicy policy, Worker.Ending done) {
        var attempt = new Run(job, done);
        attempt.interrupt = threads.start(() -> {
            try {
                session.scope.runMethod(job.id(), attempt::runInItsPlace);
            } finally {
                attempt.returned.complete(null);
            }
        });
        return attempt;
    }

    private final class Run implements Worker.Attempt {
        private final WorkerDesk.Job job;
        private final Worker.Ending done;
        private final CompletableFuture<Void> returned = new CompletableFuture<>();
        private final CompletableFuture<Void> decided = new CompletableFuture<>();
        private Runnable interrupt = () -> {};

        Run(WorkerDesk.Job job, Worker.Ending done) {
            this.job = job;
            this.done = done;
        }

        @Override
        public CompletableFuture<Void> cancel() {
            interrupt.run();
            return returned;
        }

        @Override
        public CompletableFuture<Void> decided() {
            return decided;
        }

        private void report(Outcome outcome, List<Held> references, boolean isFinal) {
            done.report(outcome, references, isFinal);
            decided.complete(null);
        }

        /** The method's own calls join the trace of the call that it serves. */
        private void runInItsPlace() {
            Caller caller = session.scope.caller();
            LanePosition outer = caller.position;
            caller.position =
                    job.lane().map(lane -> new LanePosition(lane, job.number())).orElse(null);
            try {
                var _ = session.scope.traced(Relay.trace(job.traceparent().orElse(null)), () -> {
                    run();
                    return this;
                });
            } finally {
                caller.position = outer;
            }
        }

        private void run() {
            ClientScope scope = session.scope;
            RemoteType.Call call;
            try {
                call = target.type().read(job.message().unpack(scope), scope);
            } catch (RuntimeException error) {
                report(Outcomes.notRun(error, Worker.ORIGIN), List.of(), true);
                return;
            }
            String origin = Worker.ORIGIN + ", " + call.method().label();
            try {
                Outcome outcome = Outcomes.of(call.method().invoke(target.object(), call.arguments()), scope);
                List<Held> mentions = scope.caller().takeMentions(outcome.references());
                if (outcome instanceof Outcome.Reference(long name) && Names.isPromise(name)) {
                    reportOnceSettled(mentions.getFirst(), origin);
                } else {
                    report(outcome, mentions, true);
                }
            } catch (Throwable error) {
                report(Outcomes.threw(error, origin), List.of(), isAnswer(error, origin));
            }
        }

        private void reportOnceSettled(Held promise, String origin) {
            var _ = promise.whenSettled()
                    .thenRun(() -> session.onLoop(() -> {
                        Outcome outcome = Objects.requireNonNull(session.scope.outcome(promise));
                        Throwable error = promise.stageError;
                        report(
                                outcome instanceof Outcome.Failure failure ? failure.asRan() : outcome,
                                promise.inside,
                                error == null || isAnswer(error, origin));
                    }));
        }
    }

    /** Any other exception is logged, and brings another attempt. */
    private static boolean isAnswer(Throwable error, String origin) {
        if (error instanceof Refusal || error instanceof Failure || error instanceof ValueException) {
            return true;
        }
        LOG.warn("An attempt failed in the {}", origin, error);
        return false;
    }
}
