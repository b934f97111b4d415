package dev.vatline.kernel.vat;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.order.Actor;
import dev.vatline.kernel.order.Convoys;
import dev.vatline.kernel.order.Export;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.order.Sending;
import dev.vatline.kernel.store.Store;
import dev.vatline.wire.Act;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies the acts of one turn or request, once {@link Rules} has passed them. */
public record Effects(
        Store store,
        Vats vats,
        ObjectStore heap,
        Continuations continuations,
        ParkedTurns parkedTurns,
        Topics topics,
        Consumer<Act.MoveVat> moveVat,
        Consumer<Act.OpenSession> openSession,
        Protocol protocol) {
    /** The promise that a step returns, and how many rounds have led to the step's own result. */
    private record Returned(long promise, int tailCalls) {
        static final Returned NOTHING = new Returned(Names.NONE, 0);
    }

    /**
     * Applies all but the acts that only a client can make. Only those that go through handles depend on their order.
     *
     * @param reply the one that a tail call would take over, or null if there can be none
     * @return whether a tail call has taken it over
     */
    public boolean apply(Actor actor, List<Act> acts, Outcome outcome, @Nullable Reply reply) {
        return apply(actor, acts, outcome, reply, Returned.NOTHING);
    }

    /** Applies the acts of a step, among which is the use of its result's resolver. */
    void applyDeciding(Actor actor, List<Act> acts, long resolver) {
        long result = promiseGivenTo(resolver, acts);
        if (result != Names.NONE && protocol.stepResults.isDeep(resolver)) {
            List<Act> others = acts.stream()
                    .filter(act -> !(act instanceof Act.Resolve resolve && resolve.resolver() == resolver))
                    .toList();
            Outcome outcome = new Outcome.Reference(result);
            if (new Uses(others, outcome, true).isOnlyReturned(result)) {
                apply(actor, others, outcome, protocol.stepResults.handOver(resolver));
                return;
            }
        }
        Returned returned = result == Names.NONE
                ? Returned.NOTHING
                : new Returned(result, protocol.stepResults.tailCalls(actor.vat(), resolver));
        apply(actor, acts, Outcome.Data.NOTHING, null, returned);
    }

    private static long promiseGivenTo(long resolver, List<Act> acts) {
        for (Act act : acts) {
            if (act instanceof Act.Resolve resolve && resolve.resolver() == resolver) {
                return resolve.outcome() instanceof Outcome.Reference(long name) && Names.isPromise(name)
                        ? name
                        : Names.NONE;
            }
        }
        return Names.NONE;
    }

    private boolean apply(Actor actor, List<Act> acts, Outcome outcome, @Nullable Reply reply, Returned returned) {
        List<Act> messages = new ArrayList<>(acts.size());
        for (Act act : acts) {
            switch (act) {
                case Act.Send _, Act.Resolve _, Act.AwaitRoom _, Act.Renew _, Act.UseKey _ -> messages.add(act);
                case Act.Trail(long reference) -> {
                    actor.trails().expect(reference);
                    messages.add(act);
                }
                case Act.MakeObject(long object) -> makeObject(actor, object);
                case Act.MakePromise(long promise, long resolver) ->
                    protocol.sending.makePromise(actor.vat(), promise, resolver);
                case Act.MakeVat make -> makeVat(actor, make);
                case Act.MoveVat move -> protocol.sending.makePlace(actor.vat(), move.promise(), actor.vat());
                default -> {}
            }
        }
        BornFailed.among(actor, acts)
                .forEach((promise, failure) -> protocol.shortening.failOwn(actor.vat(), promise, failure));
        boolean hasTailCall = !messages.isEmpty()
                && send(actor, messages, new Uses(acts, outcome, reply != null), new MadeNames(acts), reply, returned);
        for (Act act : acts) {
            if (act instanceof Act.OfVat ofVat) {
                save(actor, ofVat);
            }
        }
        return hasTailCall;
    }

    /** Sends in order. Sends that follow each other, each on a result that has no other use, go as one chain. */
    private boolean send(
            Actor actor, List<Act> messages, Uses uses, MadeNames made, @Nullable Reply reply, Returned returned) {
        boolean hasTailCall = false;
        int lastSend = messages.size() - 1;
        while (lastSend > 0 && !(messages.get(lastSend) instanceof Act.Send)) {
            lastSend--;
        }
        for (int i = 0; i < messages.size(); i++) {
            if (!(messages.get(i) instanceof Act.Send first)) {
                applyBetweenSends(actor, messages.get(i), made);
                continue;
            }
            Act.Send last = first;
            List<Value> chain = new ArrayList<>(1);
            chain.add(first.message());
            long sizeBytes = first.message().sizeBytes();
            while (i + 1 < messages.size()
                    && messages.get(i + 1) instanceof Act.Send next
                    && chain.size() < Steps.MOST_MESSAGES
                    && next.target() == last.result()
                    && uses.of(last.result()).isOnlyCalledOnce()
                    && sizeBytes + next.message().sizeBytes() <= Limits.VALUE_BYTES
                    && Convoys.mayRide(protocol.sending.sizeBytes(actor.vat(), next.message()), chain.size())) {
                chain.add(next.message());
                sizeBytes += next.message().sizeBytes();
                last = next;
                i++;
            }
            Sending.Result result = result(last.result(), uses, reply, returned);
            hasTailCall |= result instanceof Sending.Result.Returned;
            if (i == lastSend) {
                actor.beginLastSend();
            }
            protocol.sending.send(actor, first.target(), chain, result);
        }
        return hasTailCall;
    }

    private void applyBetweenSends(Actor actor, Act act, MadeNames made) {
        switch (act) {
            case Act.Resolve(long resolver, Outcome outcome) ->
                protocol.sending.resolve(actor.vat(), resolver, outcome, made.isYounger(outcome, resolver));
            case Act.AwaitRoom(long reference, long promise) -> protocol.sending.awaitRoom(actor, reference, promise);
            case Act.Renew(long reference) -> protocol.sending.renew(actor.vat(), reference);
            case Act.Trail _ -> actor.trails().beginOne();
            case Act.UseKey(String key) -> actor.useKey(key);
            default -> throw new IllegalArgumentException(act + " has no place among sends");
        }
    }

    private static Sending.Result result(long promise, Uses uses, @Nullable Reply reply, Returned returned) {
        if (promise == Names.NONE) {
            return new Sending.Result.Unused();
        }
        Uses.Use use = uses.of(promise);
        if (use.escapes || use.calls > 0 || (use.isReturned && use.isAwaited)) {
            return new Sending.Result.Held(promise, promise == returned.promise ? returned.tailCalls : 0);
        }
        if (use.isReturned) {
            return new Sending.Result.Returned(Objects.requireNonNull(reply));
        }
        return use.isAwaited ? new Sending.Result.Awaited(promise, !use.isImplied) : new Sending.Result.Unused();
    }

    /** An idle vat must see that this kernel has switched, or it would run its version early if that were staged again. */
    private void installed(String program) {
        parkedTurns.retryAll(program);
        for (long vat : protocol.homes.takeAhead()) {
            if (vats.isOpen(vat)) {
                vats.wake(vats.edit(vat));
            }
        }
    }

    private void save(Actor actor, Act.OfVat act) {
        switch (act) {
            case Act.Save(long object, Value state) -> heap.save(actor.vat(), object, state);
            case Act.Put put -> heap.put(actor.vat(), put.object(), put.key(), put.row());
            case Act.Await await -> continuations.add(actor, await);
            case Act.Cancel(long id) -> {
                // If the step was parked, its retry finds nothing to run, and lets the rest go on.
                if (continuations.cancel(actor.vat(), id)) {
                    parkedTurns.retry(id);
                }
            }
            case Act.Emit emit -> topics.emit(actor, emit.topic(), emit.item());
            case Act.PassEntries pass -> topics.pass(pass);
            case Act.RetryParked(String program) -> installed(program);
            case Act.OpenSession open -> openSession.accept(open);
            case Act.MoveVat move -> moveVat.accept(move);
            case Act.Label(long reference, LabelId label) ->
                protocol.clists.labels.put(actor.vat(), protocol.clists.use(actor.vat(), reference), label);
            case Act.Kin(long object, LabelId label) ->
                protocol.clists.kin.add(actor.vat(), protocol.clists.use(actor.vat(), object), label);
            case Act.LearnKin learn -> protocol.kinSweep.learn(learn);
            case Act.SweepKin _ -> protocol.kinSweep.sweep();
            case Act.EndRaise _ -> protocol.kinSweep.endRaise();
            case Act.NoteBreak note -> protocol.clists.labels.noteBreak(actor.vat(), note.reference(), note.failure());
            case Act.Locate(long object) -> protocol.sending.locate(actor.vat(), object);
            case Act.EndVat(long object) -> {
                Export export = protocol.exports.find(object);
                if (export != null && export.vat() != actor.vat()) {
                    vats.end(export.vat());
                }
            }
            case Act.AwaitCut await -> continuations.add(actor, await);
            case Act.MakeVat _, Act.Renew _, Act.Trail _, Act.UseKey _ -> {}
        }
    }

    private void makeObject(Actor actor, long object) {
        protocol.sending.makeObject(actor.vat(), object, actor.vat());
        if (!actor.isClient()) {
            heap.save(actor.vat(), object, Value.EMPTY);
        }
    }

    private void makeVat(Actor actor, Act.MakeVat make) {
        Vat vat = vats.add(new Vat(store.fresh(Names.Kind.RECORD), make.name(), make.program(), false));
        protocol.sending.makeObject(actor.vat(), make.root(), vat.id);
        heap.save(vat.id, make.root(), new Value(make.state(), Value.EMPTY.references()));
    }
}
