package dev.vatline.kernel.order;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.frame.Context;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Lineage;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Parcel;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.EndClock;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.NameChange;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Requester;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a vat can do through its c-list: make promises, send calls, use resolvers, and answer the calls that it gets. */
public final class Sending {
    /** What becomes of the result of a chain's last message. The less it is used, the less it costs. */
    public sealed interface Result {
        /** Nobody uses it. A failure goes to the operator's list. */
        record Unused() implements Result {}

        /**
         * The sender only waits for it, so it needs no place and no count.
         *
         * @param needsEntry false if a step will stand for that
         */
        record Awaited(long promise, boolean needsEntry) implements Result {}

        /**
         * The sender can call it and pass it.
         *
         * @param tailCalls as in {@link Reply}, if a step returns it
         */
        record Held(long promise, int tailCalls) implements Result {}

        /** The sender only returns it: a tail call. */
        record Returned(Reply reply) implements Result {}
    }

    /** See {@link dev.vatline.kernel.turn.Surroundings#needsCaller}. */
    public BiPredicate<Value, Boolean> needsCaller = (_, _) -> true;

    /** See {@link dev.vatline.kernel.turn.Surroundings#changeIn}. */
    public Function<Value, NameChange> changeIn = _ -> NameChange.NONE;

    private final int self;
    private final EndClock endClock;
    private final CallIds callIds;
    private final Handles handles;
    private final Exports exports;
    private final CLists clists;
    private final Transit transit;
    private final Packing packing;
    private final UnseenResults unseen;
    private final Shortening shortening;
    private final Places places;
    private final Replies replies;
    private final Connections connections;
    private final Relay relay;
    private final ChainHops chainHops;

    Sending(int self, Protocol protocol, Relay relay) {
        this.self = self;
        this.endClock = protocol.endClock;
        this.callIds = protocol.callIds;
        this.handles = protocol.handles;
        this.exports = protocol.exports;
        this.clists = protocol.clists;
        this.transit = protocol.transit;
        this.packing = protocol.packing;
        this.unseen = protocol.unseen;
        this.shortening = protocol.shortening;
        this.places = protocol.places;
        this.replies = protocol.replies;
        this.connections = protocol.connections;
        this.relay = relay;
        this.chainHops = protocol.chainHops;
    }

    /** Makes an object of {@code owner}'s, in the c-list of {@code maker}. */
    public void makeObject(long maker, long object, long owner) {
        exports.addObject(object, owner);
        clists.use(maker, object);
    }

    public void makePromise(long vat, long promise, long resolver) {
        makePlace(vat, promise, resolver).attention = Entry.Attention.UNUSED;
        if (resolver == Place.resolverOf(promise)) {
            Objects.requireNonNull(places.edit(promise)).impliesResolver = true;
        } else {
            exports.addResolver(resolver, promise);
        }
        clists.adopt(vat, new Copy.OfObject(resolver, self, Handles.MINTED_WEIGHT, Fence.NONE));
    }

    /** Makes a promise that is resolved to something in the c-list. */
    public void makeAlias(long vat, long promise, long original) {
        makePlace(vat, promise, original);
        places.resolve(promise, replies.resolution(vat, packing.follow(vat, new Outcome.Reference(original))), false);
    }

    /** Makes a promise that is resolved to a value with no references. */
    public void makeSettled(long vat, long promise, Value value) {
        makePlace(vat, promise, Names.NONE);
        places.resolve(promise, replies.resolution(vat, packing.follow(vat, new Outcome.Data(value))), false);
    }

    /**
     * Tells a vat the outcome of its promise that is resolved to {@code original}, if the promises in that one's value have
     * settled to more than the answer could hold. The vat has them all already.
     */
    public void settleIfGrown(long vat, long promise, long original) {
        if (clists.outcome(vat, original) instanceof Outcome.Data data
                && clists.peek(vat, promise) != null
                && SettledValues.fillsFrame(data.value(), name -> clists.outcome(vat, name))) {
            shortening.settle(vat, promise, data, Via.NONE, false);
        }
    }

    /** Sends a chain: the first message to {@code target}, and each of the others to the result of the one before. */
    public void send(Actor actor, long target, List<Value> messages, Result result) {
        long vat = actor.vat();
        Entry entry = clists.use(vat, target);
        unseen.see(entry);
        boolean passesCut = actor.trails != null && actor.trails.excuses(target);
        Outcome known = entry.outcome == null ? new Outcome.Reference(target) : entry.outcome;
        if (!(known instanceof Outcome.Reference(long name))) {
            refuse(vat, result, known instanceof Outcome.Failure failure ? failure.asNotRun() : Errors.notCallable());
            return;
        }
        Entry direct = name == target ? entry : clists.use(vat, name);
        Handle through = direct.handle;
        clists.kin.beforeSend(vat, direct);
        handles.steer(through);
        Outcome.Failure cut = passesCut ? null : packing.cutOf(vat, entry);
        if (cut == null && !passesCut && actor.mayBeCut()) {
            cut = connections.refusal(vat, through.home);
        }
        if (cut != null) {
            direct.breakWith(cut);
            if (entry.mentions + direct.mentions > 0 && actor.noteRefusal()) {
                // The reference may have come to its connection only after the cut.
                connections.startSweep(vat);
            }
            refuse(vat, result, cut);
            return;
        }
        if (actor.trails != null) {
            actor.trails.noteTaken(target);
        }
        Context context = context(actor, direct, messages, entry.via);
        Call.Tag tag = entry.isUnresolved() ? new Call.Tag(entry.ticket, ++entry.calls) : null;
        Relay.Draft draft = new Relay.Draft(
                through,
                Handles.Order.FENCED,
                entry.via,
                tag,
                Lineage.NONE,
                carrier -> pack(vat, messages, carrier),
                context);
        long position = switch (result) {
            case Result.Unused _ -> relay.relay(draft, messages.size(), Reply.NONE, false);
            case Result.Returned(Reply reply) -> {
                if (reply.followsTailCall()) {
                    chainHops.note(through);
                }
                yield relay.relay(draft, messages.size(), reply, true);
            }
            case Result.Awaited(long promise, boolean _) -> post(actor, draft, result, promise, Names.NONE);
            case Result.Held(long promise, int _) -> post(actor, draft, result, promise, promise);
        };
        if (name != target && position != Position.NONE) {
            entry.noteDirectCall(through, position);
        }
    }

    /** The size of a message with the settled values that would travel with it. */
    public long sizeBytes(long vat, Value message) {
        return message.sizeBytes()
                + SettledValues.sizeBytes(message.references(), name -> clists.outcome(vat, name), Integer.MAX_VALUE);
    }

    /** Makes a promise that resolves when a reference's connection has room. */
    public void awaitRoom(Actor actor, long reference, long promise) {
        makePlace(actor.vat(), promise, actor.vat());
        connections.awaitRoom(actor.vat(), actor.connection(homeOf(actor.vat(), reference)), promise);
    }

    /** The kernel that the next send on a reference would go to. */
    public int homeOf(long vat, long reference) {
        Entry entry = clists.use(vat, reference);
        Handle next =
                entry.outcome instanceof Outcome.Reference(long object) ? clists.use(vat, object).handle : entry.handle;
        handles.steer(next);
        return next.home;
    }

    /** Any frame that takes a detour brings word of the object's home. */
    public void locate(long vat, long object) {
        handles.emit(clists.use(vat, object).handle, Handles.Order.ASIDE, new Frame.Count(object, 0));
    }

    /** Whether a call to an object would come to this kernel's gate, and wait there for no other frame. */
    public boolean isAtHand(long vat, long object) {
        Entry entry = clists.peek(vat, object);
        return entry == null || handles.isAtHand(entry.handle);
    }

    public boolean isBroken(long vat, long reference) {
        return packing.cutOf(vat, clists.use(vat, reference)) != null;
    }

    public void renew(long vat, long reference) {
        Entry entry = clists.use(vat, reference);
        Entry direct = entry.outcome instanceof Outcome.Reference(long object) ? clists.use(vat, object) : entry;
        clists.kin.beforeRenewal(vat, direct);
        entry.cut = null;
        direct.cut = null;
        clists.labels.noteBreak(vat, reference, null);
        if (Names.isSystemVat(vat)) {
            // A host works for the repair, so it must not wait for that.
            handles.renew(direct.handle);
        } else {
            handles.renewBehindRelays(direct.handle);
        }
    }

    /** Uses a resolver. Its promise forks the outcome, so what is sent on it follows what the vat has sent on that. */
    public void resolve(long vat, long resolver, Outcome outcome) {
        resolve(vat, resolver, outcome, false);
    }

    /** The same. {@code isYounger} says that the outcome is a promise that was made after the resolver's. */
    public void resolve(long vat, long resolver, Outcome outcome, boolean isYounger) {
        Packing.Known known = packing.follow(vat, outcome);
        Resolution.Onward forked = packing.onward(vat, known, Names.maker(resolver) == self);
        Resolution onward = forked != null && isYounger ? forked.asYounger() : forked;
        Envelope envelope = handles.post(clists.use(vat, resolver).handle, Handles.Order.FENCED);
        envelope.fill(new Frame.Resolve(
                resolver, onward != null ? onward : packing.answer(vat, known, Carrier.of(envelope))));
    }

    /** Tells a step's result that {@linkplain Replies#stepRan the step has run}, and returns that promise. */
    public long watchIfUnwanted(long vat, long resolver) {
        long owner = replies.failures().get().ownerFor(vat);
        if (Names.maker(resolver) == self) {
            long result = exports.promiseOf(resolver);
            replies.stepRan(result, owner);
            return result;
        }
        // The vat has moved, and the resolver has stayed. A step's result is named just before its resolver.
        handles.emit(clists.use(vat, resolver).handle, Handles.Order.FENCED, new MoveFrame.Observe(resolver, owner));
        return Names.of(Names.maker(resolver), Names.serial(resolver) - 1, Names.Kind.PROMISE);
    }

    /** Tells a witness what comes of an outcome. */
    public void tell(Watcher witness, long vat, Outcome outcome) {
        replies.tell(witness, vat, packing.follow(vat, outcome), true);
    }

    /** Answers the first message of a call, and sends the rest of its chain to what that returned. */
    public void answer(long vat, Call call, Outcome outcome, @Nullable Trace trace) {
        answer(vat, call, outcome, trace, true, false);
    }

    /**
     * The same. Unless the turn counts as having {@code ran}, a promise that it returned keeps the certainty of its failure.
     * {@code isYounger} says that the turn made that promise.
     */
    public void answer(long vat, Call call, Outcome outcome, @Nullable Trace trace, boolean ran, boolean isYounger) {
        Steps rest = call.steps().rest();
        Packing.Known known = packing.follow(vat, outcome);
        if (rest == null && outcome instanceof Outcome.Failure failure) {
            replies.fail(call.reply(), vat, failure);
        } else if (rest == null) {
            replies.finish(call.reply(), vat, known, ran, isYounger);
        } else if (known.outcome() instanceof Outcome.Reference(long name)) {
            Handle through = clists.use(vat, name).handle;
            handles.steer(through);
            Relay.Draft draft = new Relay.Draft(
                    through,
                    Handles.Order.ASIDE,
                    known.via(),
                    null,
                    Lineage.NONE,
                    carrier -> transit.move(rest, carrier),
                    call.context().ofRest(trace));
            chainHops.note(through);
            relay.relay(draft, rest.length(), call.reply(), false);
        } else {
            transit.discard(rest);
            replies.credit(call.context().charge());
            replies.fail(
                    call.reply(),
                    vat,
                    known.outcome() instanceof Outcome.Failure failure ? failure.asNotRun() : Errors.notCallable());
        }
    }

    /** A host works for all of its kernel's vats and clients, so it is neither slowed nor cut. Its sends count against whoever asked. */
    private Context context(Actor actor, Entry direct, List<Value> messages, long[] via) {
        Handle through = direct.handle;
        long sizeBytes = Pruning.excessBytes(via);
        for (Value message : messages) {
            sizeBytes += sizeBytes(actor.vat(), message);
        }
        // A larger call is refused as it is packed, and must not cut the connection for the next one.
        sizeBytes = sizeBytes > Limits.FRAME_BYTES ? 0 : sizeBytes;
        Charge charge = Names.isHost(actor.object())
                ? actor.chargeToCarry()
                : connections.charge(actor, through.home, sizeBytes);
        return new Context(
                actor.trace(),
                Names.isHost(through.name) ? actor.grant() : null,
                charge,
                callIds.take(messages.size()),
                requesterOf(actor, through.name, messages),
                Kin.takeSender(actor.vat(), direct),
                Names.isHost(through.name) && !Names.isHost(actor.object())
                        ? stamp(messages.getFirst(), actor.waitedMillis)
                        : Stamp.NONE);
    }

    /** Its host could read the request too late, since its sender's later calls do not wait for that. */
    private Stamp stamp(Value request, long waitedMillis) {
        return switch (changeIn.apply(request)) {
            case NONE -> Stamp.NONE;
            case CREATION -> endClock.stampCreation(waitedMillis);
            case END -> endClock.stampEnd(waitedMillis);
        };
    }

    /** A request is judged as it enters. One that a program passes on, or that is in a story, is always carried. */
    private @Nullable Requester requesterOf(Actor actor, long target, List<Value> messages) {
        Requester requester = actor.requesterOfCall();
        if (requester == null || requester.story() != null || !(actor.isClient() || Names.isHost(actor.object()))) {
            return requester;
        }
        for (int i = 0; i < messages.size(); i++) {
            if (needsCaller.test(messages.get(i), i == 0 && Names.isHost(target))) {
                return requester;
            }
        }
        return null;
    }

    /** Makes a promise that has no resolver, for the kernel to settle. */
    public Entry makePlace(long vat, long promise, long cause) {
        places.watchers.add(places.add(promise, false, Lineage.NONE, cause).watchers, Watcher.of(self, vat, promise));
        return addResult(vat, new Handle(promise, self, Fence.NONE, 1));
    }

    private long post(Actor actor, Relay.Draft draft, Result result, long promise, long place) {
        long vat = actor.vat();
        int tailCalls = result instanceof Result.Held held ? held.tailCalls : 0;
        Watcher watcher = Watcher.of(self, vat, promise);
        boolean isSole = place == Names.NONE && !actor.isClient() && !Names.isHost(actor.object());
        long position = relay.post(draft, new Reply(place, false, tailCalls, isSole ? watcher.sole() : watcher));
        if (position == Position.NONE) {
            refuse(vat, result, relay.refusal(draft));
        } else if (result instanceof Result.Awaited awaited && awaited.needsEntry) {
            addResult(vat, new Handle(promise, self, Fence.NONE, 0));
        } else if (place != Names.NONE) {
            addResult(vat, new Handle(promise, draft.through().home, Fence.of(position), 1)).attention =
                    Entry.Attention.OWED;
        }
        return position;
    }

    private void refuse(long vat, Result result, Outcome.Failure failure) {
        switch (result) {
            case Result.Unused _ -> replies.fail(Reply.NONE, vat, failure);
            case Result.Returned(Reply reply) -> replies.fail(reply, vat, failure.asRan());
            case Result.Awaited(long promise, boolean _) -> addBroken(vat, promise, failure);
            case Result.Held(long promise, int _) -> addBroken(vat, promise, failure);
        }
    }

    /** Makes a result that has failed already. */
    public void addBroken(long vat, long promise, Outcome.Failure failure) {
        addResult(vat, new Handle(promise, self, Fence.NONE, 0)).attention = Entry.Attention.OWED;
        shortening.settle(vat, promise, failure, Via.NONE, true);
    }

    /** A promise that a vat made is its own ticket. */
    private Entry addResult(long vat, Handle handle) {
        Entry entry = clists.add(vat, handle);
        entry.ticket = handle.name;
        return entry;
    }

    private Steps pack(long vat, List<Value> messages, Carrier carrier) {
        List<Parcel> parcels = new ArrayList<>(messages.size());
        for (Value message : messages) {
            parcels.add(packing.parcel(vat, message, carrier));
        }
        return Steps.of(parcels);
    }
}
