package dev.vatline.kernel.order;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Context;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Lineage;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sends a call whose result is to be an earlier call's result too. That is what forwarding does, and what a tail call
 * and the next step of a chain do. The watcher travels with the work, so the last kernel answers the caller directly.
 */
public record Relay(
        Store store,
        Links links,
        Handles handles,
        LateCharges lateCharges,
        Transit transit,
        Places places,
        Replies replies,
        Convoys convoys) {
    /** After this many tail calls in a row, a place waits for the final value and pins no more forwarders. */
    static final int PINNED_TAIL_CALLS = 256;

    /** A turn's message is checked before its references are packed, so they may take it past the limit. A link takes more still. */
    private static final int MOST_PACKED_BYTES = Limits.PACKET_BYTES - (4 << 20);

    /** A call that lacks only its position and its reply. */
    record Draft(
            Handle through,
            Handles.Order order,
            long[] via,
            Call.@Nullable Tag tag,
            Lineage lineage,
            Function<Carrier, Steps> steps,
            Context context,
            UnaryOperator<Frame> wrapping) {
        Draft(
                Handle through,
                Handles.Order order,
                long[] via,
                Call.@Nullable Tag tag,
                Lineage lineage,
                Function<Carrier, Steps> steps,
                Context context) {
            this(through, order, via, tag, lineage, steps, context, UnaryOperator.identity());
        }
    }

    /** Sends a call, and returns its position, or {@link Position#NONE} if it cannot be sent. */
    long post(Draft draft, Reply reply) {
        Envelope envelope = handles.post(draft.through, draft.order);
        Steps steps = draft.steps.apply(Carrier.of(envelope));
        if (steps.sizeBytes() > MOST_PACKED_BYTES || links.isAbandoned(draft.through.home)) {
            envelope.fill(draft.wrapping.apply(new Frame.Count(draft.through.name, 0)));
            transit.discard(steps);
            replies.credit(draft.context.charge());
            return Position.NONE;
        }
        replies.traced().sent(draft.context, steps);
        links.noteCall(envelope, draft.through.name);
        store.noteBytes(
                draft.through.home == store.kernel() ? steps.first().value().sizeBytes() : steps.sizeBytes());
        store.noteBytes(Pruning.excessBytes(draft.via));
        if (steps.length() > 1 || draft.lineage.call() != Names.NONE) {
            links.noteChain(draft.through.home);
        }

        Lineage lineage = reply.place() == Names.NONE
                ? Lineage.NONE
                : draft.lineage.call() == Names.NONE ? Lineage.of(reply.place()) : draft.lineage;
        Context context = lateCharges.sendOn(draft.context, steps, draft.through.name, draft.through.home);
        return envelope.fill(draft.wrapping.apply(
                new Call(draft.through.name, draft.via, draft.tag, lineage, steps, reply, context)));
    }

    /** Why a call could not be sent. */
    Outcome.Failure refusal(Draft draft) {
        return links.isAbandoned(draft.through.home) ? Errors.abandoned(draft.through.home) : Errors.tooLarge();
    }

    /**
     * As {@link #post}, for the sake of an earlier call's reply.
     *
     * @param isTailCall whether that earlier call has run to its end
     */
    long relay(Draft draft, int messages, Reply earlier, boolean isTailCall) {
        return relayInConvoy(draft, earlier, isTailCall, Convoys.ledToward(draft.through, messages));
    }

    /** Relays a call to another kernel for the same object, and returns the position that it took. */
    long sendOn(Call call, int kernel, long[] after, Function<Carrier, Steps> steps, UnaryOperator<Frame> wrapping) {
        replies.traced().taken(call);
        Handle way = new Handle(call.target(), kernel, after, 0);
        relay(
                new Draft(
                        way,
                        Handles.Order.ASIDE,
                        call.via(),
                        call.tag(),
                        call.lineage(),
                        steps,
                        call.context(),
                        wrapping),
                call.steps().length(),
                call.reply(),
                false);
        return way.aside;
    }

    /** Relays a call that has come to a resolved place. */
    void forward(Draft draft, Call call, Place passed) {
        replies.traced().taken(call);
        relayInConvoy(draft, call.reply(), false, convoys.behind(passed, draft.through, call));
    }

    private long relayInConvoy(Draft draft, Reply earlier, boolean isTailCall, int convoy) {
        Reply wanted = replies.stillWanted(earlier);
        Watcher watcher = wanted.watcher() == null ? null : wanted.watcher().past(isTailCall);
        Reply onward =
                wanted.place() == Names.NONE ? Reply.to(watcher) : onward(draft.through, wanted, watcher, isTailCall);
        long position = post(draft, onward.withWitnesses(wanted.witnesses()));
        if (position == Position.NONE) {
            replies.fail(
                    wanted,
                    replies.callerOf(draft.context),
                    isTailCall ? refusal(draft).asRan() : refusal(draft));
        } else if (wanted.place() != Names.NONE) {
            Place place = Objects.requireNonNull(places.edit(wanted.place()));
            place.ran |= isTailCall;
            if (onward.place() == Names.NONE) {
                awaitValue(place, watcher);
            } else if (onward.place() != wanted.place()) {
                convoys.note(place, convoy);
                places.resolve(
                        wanted.place(), new Resolution.Onward(onward.place(), draft.through.home, position), false);
            }
        }
        return position;
    }

    /** The next call's reply, when the earlier one has a place. */
    private Reply onward(Handle target, Reply wanted, @Nullable Watcher watcher, boolean isTailCall) {
        // Here a second place would only lengthen the path of every later call. A call that is to wait in a place does
        // need one: its lineage is what shows a call that waits for itself.
        if (target.home == store.kernel() && (!Names.isPromise(target.name) || places.isResolved(target.name))) {
            return new Reply(wanted.place(), wanted.isHidden(), wanted.tailCalls(), watcher);
        }
        int tailCalls = wanted.tailCalls() + (isTailCall ? 1 : 0);
        if (isTailCall && tailCalls > PINNED_TAIL_CALLS) {
            return Reply.to(
                    Watcher.of(store.kernel(), wanted.place(), wanted.place()).past(true));
        }
        return new Reply(store.fresh(Names.Kind.PROMISE), true, tailCalls, watcher);
    }

    /** The place's own watcher has gone on with the call, so the caller's stays. */
    private void awaitValue(Place place, @Nullable Watcher watcher) {
        place.cause = Names.NONE;
        if (watcher != null) {
            places.watch(place, watcher);
        }
    }
}
