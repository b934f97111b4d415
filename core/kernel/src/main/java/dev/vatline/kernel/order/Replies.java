package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.frame.Context;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.RestoredSessions;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.TurnNote;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a call's outcome to its place and to its watcher. */
public record Replies(
        Store store,
        Links links,
        Homes homes,
        Exports exports,
        Handles handles,
        CLists clists,
        LateCharges lateCharges,
        Transit transit,
        Packing packing,
        Places places,
        TracedCalls traced,
        Supplier<FailureList> failures,
        BooleanSupplier isRestored) {
    /**
     * The same reply, or an unwanted one if everyone who held its place has let it go. That one has the place's witnesses too, so it must
     * be used from then on. It has no watcher if the caller has let go.
     */
    public Reply stillWanted(Reply reply) {
        if (reply.place() == Names.NONE) {
            return reply;
        }
        Place place = places.peek(reply.place());
        if (place == null || places.isOnlyWitnessed(place)) {
            return Reply.NONE.withWitnesses(giveUpPlace(reply));
        }
        return reply.watcher() != null && reply.watcher().ticket() == place.cancelledTicket
                ? new Reply(reply.place(), reply.isHidden(), reply.tailCalls(), null, reply.witnesses())
                : reply;
    }

    /** Removes the place of a reply that nobody wants, and returns the witnesses of both. */
    private List<Watcher> giveUpPlace(Reply reply) {
        List<Watcher> witnesses = new ArrayList<>(reply.witnesses());
        Place place = places.edit(reply.place());
        while (place != null && !place.watchers.isEmpty()) {
            witnesses.add(Objects.requireNonNull(places.watchers.pop(place.watchers)));
        }
        places.removeIfUnwanted(reply.place());
        return List.copyOf(witnesses);
    }

    /** Ends a call that will never be delivered. */
    public void reject(Call call, Outcome.Failure cause) {
        traced.taken(call);
        transit.discard(call.steps());
        credit(call.context().charge());
        Export target = Names.isPromise(call.target()) ? null : exports.find(call.target());
        boolean mayHaveRun = target != null && RestoredSessions.has(store, target.vat);
        long vat = target != null ? target.vat : callerOf(call.context());
        fail(call.reply(), vat, mayHaveRun ? cause.asUnknown().afterARestore() : cause.asNotRun());
    }

    /** The vat that made a call in this kernel, or {@link Names#NONE}. */
    long callerOf(Context context) {
        Charge charge = context.charge();
        return charge != null && charge.kernel() == store.kernel() ? charge.vat() : Names.NONE;
    }

    /** Breaks a promise whose resolver nobody holds. In the cluster that a backup came from, a client may have used it. */
    void drop(long promise) {
        Outcome.Failure failure = Errors.resolverDropped();
        places.resolve(promise, Answer.of(isRestored.getAsBoolean() ? failure.afterARestore() : failure), false);
    }

    /** Lets a call's source know, in good time, that it is no longer under way. */
    public void credit(@Nullable Charge charge) {
        credit(charge, false);
    }

    /** {@code isBehind} asks the source to wait, since the vat that got the call has too many others. */
    public void credit(@Nullable Charge charge, boolean isBehind) {
        if (charge != null) {
            lateCharges.credit(charge, isBehind);
        }
    }

    public void fail(Reply reply, Outcome.Failure failure) {
        fail(reply, Names.NONE, failure);
    }

    /** The same, for a call that this vat took or made. If nobody wants the result, the failure is listed with that vat. */
    void fail(Reply reply, long vat, Outcome.Failure failure) {
        fail(reply, vat, failure, Answer.of(failure));
    }

    /** As {@link #fail}, for a call that is kept under its reply's place. Its maker is told where. */
    public void failUndone(Reply reply, Outcome.Failure failure) {
        boolean tellsMaker =
                reply.watcher() != null && !Names.isPromise(reply.watcher().holder());
        fail(
                reply,
                Names.NONE,
                failure,
                tellsMaker ? Answer.undone(failure, reply.place(), store.kernel()) : Answer.of(failure));
    }

    private void fail(Reply reply, long vat, Outcome.Failure failure, Answer toWatcher) {
        Reply wanted = stillWanted(reply);
        if (!wanted.isWanted()) {
            failures.get().add(vat, failure, 1);
        }
        tellWitnesses(wanted, failure);
        if (wanted.watcher() != null) {
            answer(wanted.watcher(), _ -> toWatcher);
        }
        if (wanted.place() != Names.NONE) {
            places.resolve(wanted.place(), Answer.of(failure), false);
        }
    }

    /** For a call whose failure is listed by other means. */
    public void tellWitnesses(Reply reply, Outcome.Failure failure) {
        for (Watcher witness : reply.witnesses()) {
            tellWitness(witness, failure);
        }
    }

    /** Nothing is packed for a witness, since a copy of a reference would hold it, and count as a look. */
    void tellWitness(Watcher witness, Outcome outcome) {
        answer(witness, _ -> new Answer(outcome, List.of(), Via.NONE));
    }

    /** Gives a watcher an outcome in terms of a vat's c-list, or sends it on if that is a promise. */
    void tell(Watcher watcher, long vat, Packing.Known known, boolean ran) {
        if (known.outcome() instanceof Outcome.Reference(long name) && Names.isPromise(name)) {
            Frame watch = new Frame.Watch(name, false, watcher.past(ran));
            handles.emit(clists.use(vat, name).handle, Handles.Order.ASIDE, watch);
        } else if (watcher.isWitness()) {
            tellWitness(watcher, known.outcome());
        } else {
            answer(watcher, carrier -> packing.answer(vat, known, carrier));
        }
    }

    /** Gives a reply the outcome of a turn, which is in terms of that vat's c-list. */
    void finish(Reply reply, long vat, Packing.Known known, boolean ran, boolean isYounger) {
        if (known.outcome() instanceof Outcome.Failure failure) {
            fail(reply, vat, ran ? failure.asRan() : failure);
            return;
        }
        Reply wanted = stillWanted(reply);
        Watcher watcher = wanted.watcher();
        if (known.outcome() instanceof Outcome.Reference(long name) && Names.isPromise(name)) {
            watcher = wanted.isWanted() ? watcher : operator(failures.get().ownerFor(vat));
            Place returned = places.edit(name);
            if (returned != null) {
                returned.tailCalls = Math.max(returned.tailCalls, wanted.tailCalls() + 1);
                noteRounds(vat, returned, wanted);
            }
        }
        if (watcher != null) {
            tell(watcher, vat, known, ran);
        }
        for (int i = 0; i < wanted.witnesses().size(); i++) {
            tell(wanted.witnesses().get(i), vat, known, ran);
        }
        if (wanted.place() != Names.NONE) {
            Resolution resolution = resolution(vat, known);
            places.decide(
                    wanted.place(),
                    isYounger && resolution instanceof Resolution.Onward onward ? onward.asYounger() : resolution,
                    ran);
        }
    }

    /** Lets a step's resolver take along how deep its loop is, in case its vat moves. See {@link StepResults}. */
    private void noteRounds(long vat, Place returned, Reply reply) {
        boolean answersPlace = reply.place() == Names.NONE
                && reply.watcher() != null
                && Names.isPromise(reply.watcher().holder());
        int rounds = answersPlace ? Relay.PINNED_TAIL_CALLS : Math.min(returned.tailCalls, Relay.PINNED_TAIL_CALLS);
        boolean isInLoop = rounds > 1 && Names.kind(returned.cause) == Names.Kind.RESOLVER;
        Entry resolver = isInLoop ? clists.edit(vat, returned.cause) : null;
        if (resolver != null) {
            resolver.tailCalls = rounds;
        }
    }

    /**
     * Notes that the step whose result is one of this kernel's promises has had its turn, so no failure of that may say
     * otherwise. One is reported as unobserved if nobody holds the promise any more.
     */
    public void stepRan(long promise, long owner) {
        Place place = places.edit(promise);
        if (place == null || place.isResolved()) {
            return;
        }
        place.ran = true;
        if (places.isOnlyWitnessed(place)) {
            places.watch(place, operator(owner));
        }
    }

    /** Takes an answer for a vat that has ended. */
    public void discard(Answer answer) {
        transit.discard(answer.copies());
        if (answer.isSole() && answer.outcome() instanceof Outcome.Failure failure) {
            failures.get().add(failure);
        }
    }

    /** Takes an answer if it is to a watch that was made for the operator, and returns whether it was. */
    boolean takeForOperator(Frame.Resolved resolved) {
        if (!isOperator(resolved.holder(), resolved.ticket())) {
            return false;
        }
        transit.discard(resolved.answer().copies());
        if (resolved.answer().outcome() instanceof Outcome.Failure failure) {
            long ticket = resolved.ticket();
            if (Names.kind(ticket) == Names.Kind.OBJECT) {
                failures.get().add(Names.NONE, failure, Names.serial(ticket));
            } else {
                failures.get().add(ticket, failure, resolved.answer().times());
            }
        }
        return true;
    }

    /** Whether these are of the watcher that {@link #operator} makes. */
    static boolean isOperator(long holder, long ticket) {
        return Names.isSystemVat(holder) && !Names.isPromise(ticket);
    }

    /**
     * Watches a result that nobody else does. Its ticket is the vat that a failure belongs to, or else the system vat, so one
     * stands for all of those in a place. The system vat's own watchers have promises as their tickets.
     */
    private Watcher operator(long owner) {
        long host = Names.systemVat(store.kernel());
        return Watcher.of(store.kernel(), host, owner == Names.NONE ? host : owner);
    }

    /** Packs an outcome for a place in this kernel, which must take it within this step. */
    Resolution resolution(long vat, Packing.Known known) {
        Resolution onward = packing.onward(vat, known, true);
        return onward != null ? onward : packing.answer(vat, known, new Carrier(store.kernel(), Position.NONE));
    }

    /** Whether a watcher names an abandoned kernel, and a vat that may have left it in time. */
    private boolean mayHaveEscaped(Watcher watcher) {
        return links.isAbandoned(watcher.kernel()) && watcher.namesVat();
    }

    /** Sends a watcher its answer, straight to its kernel unless that is lost. */
    void answer(Watcher watcher, Function<Carrier, Answer> packer) {
        Envelope envelope = mayHaveEscaped(watcher)
                ? links.post(homes.kernelOf(watcher.holder()), homes.fenceOf(watcher.holder()), true)
                : links.post(watcher.kernel(), Fence.of(watcher.carrier()), true);
        Answer answer = packer.apply(Carrier.of(envelope));
        if (watcher.ran() && answer.outcome() instanceof Outcome.Failure failure) {
            answer = new Answer(failure.asRan(), List.of(), answer.via());
        }
        if (watcher.isSole() && answer.outcome() instanceof Outcome.Failure failure) {
            answer = Answer.sole(failure);
        }
        if (watcher.isWitness()) {
            byte[] note = TurnNote.ofOutcome(Names.beside(watcher.ticket(), 0, Names.Kind.OBJECT), answer.outcome())
                    .encode();
            answer = new Answer(new Outcome.Data(new Value(note, Value.EMPTY.references())), List.of(), Via.NONE);
        }
        store.noteBytes(answer.sizeBytes());

        long ticket = watcher.ticket();
        if (watcher.times() > 1 && Names.isSystemVat(ticket)) {
            // No ticket is an object, so that kind can say how many results the answer is for.
            ticket = Names.of(0, watcher.times(), Names.Kind.OBJECT);
        } else if (watcher.times() > 1 && answer.outcome() instanceof Outcome.Failure failure) {
            answer = Answer.repeated(failure, watcher.times());
        }
        envelope.fill(new Frame.Resolved(watcher.holder(), ticket, answer));
    }
}
