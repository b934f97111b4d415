package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.order.Actor;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Requester;
import dev.vatline.wire.TurnNote;
import dev.vatline.wire.Value;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records what comes of a promise that a call in a story has returned, since perhaps no turn will. A step of the kernel's own waits in
 * the call's vat, for a {@linkplain Reply#witnesses witness}. The turn's note, the step and the witness's ticket share one serial number.
 */
public record StoryOutcomes(Store store, Continuations continuations, Topics topics, Protocol protocol) {
    /** Whether a program's saved step is for {@link #resume}. */
    public static boolean owns(Continuation step) {
        return step.object == Names.NONE && step.requester != null;
    }

    /**
     * Saves the step for a turn that needs one, and returns the witness that must be told.
     *
     * @param note the name of the turn's note, or {@link Names#NONE} if it is in no story
     */
    @Nullable
    Watcher await(Vat vat, Actor actor, Call call, Outcome outcome, long note) {
        boolean goesOn = outcome instanceof Outcome.Reference(long name) && Names.isPromise(name);
        if (note == Names.NONE || !goesOn || store.version() < Versions.V7 || isCovered(vat, actor, call)) {
            return null;
        }
        long ticket = Names.beside(note, 0, Names.Kind.PROMISE);
        var step = new Act.Await(
                ImpliedEntries.stepOf(ticket), Names.NONE, Value.EMPTY, new long[] {ticket}, 1, Act.Await.NEVER);
        continuations.add(vat.id, step, actor.requester());
        return Watcher.witness(store.kernel(), vat.id, ticket);
    }

    /** The note gets its turn's time, so the two are filed together and kept equally long. */
    public void resume(long vat, long id, Continuation step) {
        Outcome outcome = Objects.requireNonNull(protocol.clists.outcome(vat, step.promises[0]));
        // A witness is answered with the note itself. Only a repair answers it with a failure.
        byte[] note = outcome instanceof Outcome.Data(Value value)
                ? value.bytes()
                : TurnNote.ofOutcome(Names.beside(id, 0, Names.Kind.OBJECT), outcome)
                        .encode();
        topics.emit(vat, step.requester, step.sinceMillis, TurnNote.TOPIC, note);
        continuations.take(vat, id);
    }

    /** A tail call's outcome is an earlier call's, so a loop keeps no step for each round. A service's answer has no other note. */
    private static boolean isCovered(Vat vat, Actor actor, Call call) {
        return (call.reply().followsTailCall() || !call.reply().witnesses().isEmpty())
                && Objects.equals(keyOf(call.context().requester()), keyOf(actor.requester()))
                && !vat.program.equals(Surroundings.SERVICE);
    }

    private static @Nullable String keyOf(@Nullable Requester requester) {
        return requester == null || requester.story() == null
                ? null
                : requester.story().key();
    }
}
