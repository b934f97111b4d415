package dev.vatline.client;

import dev.vatline.wire.Outcome;
import dev.vatline.wire.session.Event;
import java.lang.ref.Reference;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs the calls on the client's own objects one at a time, in the order in which they came, and answers them. The kernel
 * bounds how many are unanswered, and holds the rest.
 */
final class Deliveries {

    private record Call(
            Event.Deliver event, @Nullable ExportedObject export, List<Held> arguments, List<Held> brought) {}

    private final ClientScope scope;
    private final Dependents dependents;
    private final Executor executor;

    private boolean stopped;
    private CompletableFuture<Void> running = CompletableFuture.completedFuture(null);

    Deliveries(ClientScope scope, Dependents dependents, Executor executor) {
        this.dependents = dependents;
        this.scope = scope;
        this.executor = executor;
    }

    /** @param brought the arguments and what their settled promises hold, each {@linkplain Held#queue queued} */
    synchronized void accept(
            Event.Deliver event, @Nullable ExportedObject export, List<Held> arguments, List<Held> brought) {
        if (stopped) {
            brought.forEach(Held::dequeue);
            return;
        }
        Call call = new Call(event, export, arguments, brought);

        executor.execute(() -> run(call));
    }

    /** Starts no more calls. The result completes when the one that is running has returned. */
    synchronized CompletableFuture<Void> stop() {
        stopped = true;
        return running;
    }

    private void run(Call call) {
        call.brought.forEach(Held::dequeue);
        CompletableFuture<Void> returned = new CompletableFuture<>();
        synchronized (this) {
            if (stopped) {
                return;
            }
            running = returned;
        }
        try {
            var id = new UUID(call.event.id().prefix(), call.event.id().name());
            scope.runMethod(id, () -> dispatch(call));
        } finally {
            returned.complete(null);
            Reference.reachabilityFence(call.arguments);
        }
    }

    private void dispatch(Call call) {
        Caller caller = scope.caller();
        ExportedObject.Target target = call.export == null ? null : call.export.target;
        if (target != null && target.object() instanceof Relay.Guest guest) {
            guest.called(call.event.call(), call.event.message(), outcome -> {
                dependents.answered(call.event.call());
                answer(caller, call.event.call(), outcome);
                call.arguments.forEach(held -> scope.intake.submit(new Work.Drop(held)));
            });
            return;
        }
        Outcome outcome = target == null
                ? ClientFailures.EXPORTER_ENDED
                : target.type().dispatch(target.object(), call.event.message(), scope);
        answer(caller, call.event.call(), outcome);
    }

    private void answer(Caller caller, long call, Outcome outcome) {
        List<Held> mentions = caller.takeMentions(outcome.references());
        Draft answer = new Draft(caller).add(new Draft.Answer(call, outcome, mentions));
        CompletableFuture<Void> decided = outcome instanceof Outcome.Reference ? mentions.getFirst().decided : null;
        if (decided == null) {
            scope.submit(answer);
        } else {
            var _ = decided.thenRun(() -> scope.submit(answer));
        }
    }
}
