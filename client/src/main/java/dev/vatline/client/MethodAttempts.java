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
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Attempts a service's calls by running the methods of the program's object. */
record MethodAttempts(Incarnation session, Environment.Threads threads, ExportedObject.Target target)
        implements Worker.Attempts {
    private static final Logger LOG = LoggerFactory.getLogger(MethodAttempts.class);

    @Override
    public Worker.Attempt start(WorkerDesk.Job job, ServicePolicy policy, Worker.Ending done) {
        var returned = new CompletableFuture<Void>();
        Runnable interrupt = threads.start(() -> {
            Caller caller = session.scope.caller();
            UUID outer = caller.call;
            caller.call = job.id();
            try {
                run(job, caller, done);
            } finally {
                caller.call = outer;
                returned.complete(null);
            }
        });
        return () -> {
            interrupt.run();
            return returned;
        };
    }

    private void run(WorkerDesk.Job job, Caller caller, Worker.Ending done) {
        ClientScope scope = session.scope;
        RemoteType.Call call;
        try {
            call = target.type().read(job.message().unpack(scope), scope);
        } catch (RuntimeException error) {
            done.report(Outcomes.notRun(error, Worker.ORIGIN), List.of(), true);
            return;
        }
        String origin = Worker.ORIGIN + ", " + call.method().label();
        try {
            Outcome outcome = Outcomes.of(call.method().invoke(target.object(), call.arguments()), scope);
            List<Held> mentions = caller.takeMentions(outcome.references());
            if (outcome instanceof Outcome.Reference(long name) && Names.isPromise(name)) {
                reportOnceSettled(mentions.getFirst(), origin, done);
            } else {
                done.report(outcome, mentions, true);
            }
        } catch (Throwable error) {
            done.report(Outcomes.threw(error, origin), List.of(), isAnswer(error, origin));
        }
    }

    private void reportOnceSettled(Held promise, String origin, Worker.Ending done) {
        var _ = promise.whenSettled()
                .thenRun(() -> session.onLoop(() -> {
                    Outcome outcome = Objects.requireNonNull(session.scope.outcome(promise));
                    Throwable error = promise.stageError;
                    done.report(
                            outcome instanceof Outcome.Failure failure ? failure.asRan() : outcome,
                            promise.inside,
                            error == null || isAnswer(error, origin));
                }));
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
