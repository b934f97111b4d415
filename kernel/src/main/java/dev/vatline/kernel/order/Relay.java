package dev.vatline.kernel.order;

import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Context;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Lineage;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Steps;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.Limits;
import dev.vatline.kernel.turn.Names;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends a call whose result is to be an earlier call's result too. That is what forwarding does, and what a tail call
 * and the next step of a chain do. The watcher travels with the work, so the last kernel answers the caller directly.
 */
public final class Relay {
    /** After this many tail calls in a row, a place waits for the final value and pins no more forwarders. */
    static final int PINNED_TAIL_CALLS = 256;

    /** A call that lacks only its position and its reply. */
    record Draft(
            Handle through,
            Handles.Order order,
            long[] via,
            Call.@Nullable Tag tag,
            Lineage lineage,
            Function<Carrier, Steps> steps,
            Context context) {}

    private final Store store;
    private final Handles handles;
    private final Transit transit;
    private final Places places;
    private final Replies replies;

    public Relay(Store store, Handles handles, Transit transit, Places places, Replies replies) {
        this.store = store;
        this.handles = handles;
        this.transit = transit;
        this.places = places;
        this.replies = replies;
    }

    /** Sends a call, and returns its position, or {@link Position#NONE} if it was too large to send. */
    long post(Draft draft, Reply reply) {
        Envelope envelope = handles.post(draft.through, draft.order);
        Steps steps = draft.steps.apply(Carrier.of(envelope));
        if (steps.sizeBytes() > Limits.FRAME_BYTES) {
            envelope.fill(new Frame.Count(draft.through.name, 0));
            transit.discard(steps);
            replies.credit(draft.context.charge());
            return Position.NONE;
        }
        store.noteBytes(
                draft.through.home == store.kernel() ? steps.first().value().sizeBytes() : steps.sizeBytes());
        Lineage lineage = reply.place() == Names.NONE
                ? Lineage.NONE
                : draft.lineage.call() == Names.NONE ? Lineage.of(reply.place()) : draft.lineage;
        return envelope.fill(new Call(draft.through.name, draft.via, draft.tag, lineage, steps, reply, draft.context));
    }

    /**
     * As {@link #post}, for the sake of an earlier call's reply.
     *
     * @param isTailCall whether that earlier call has run to its end
     */
    long relay(Draft draft, Reply earlier, boolean isTailCall) {
        Reply wanted = replies.stillWanted(earlier);
        Watcher watcher = wanted.watcher() == null ? null : wanted.watcher().past(isTailCall);
        int tailCalls = wanted.tailCalls() + (isTailCall ? 1 : 0);
        Reply onward;
        if (wanted.place() == Names.NONE) {
            onward = Reply.to(watcher);
        } else if (tailCalls > PINNED_TAIL_CALLS) {
            onward = Reply.to(
                    Watcher.of(store.kernel(), wanted.place(), wanted.place()).past(true));
        } else {
            onward = new Reply(store.fresh(Names.Kind.PROMISE), true, tailCalls, watcher);
        }
        long position = post(draft, onward);
        if (position == Position.NONE) {
            replies.fail(wanted, isTailCall ? Errors.tooLarge().asRan() : Errors.tooLarge());
        } else if (onward.place() != Names.NONE) {
            places.resolve(
                    wanted.place(), new Resolution.Onward(onward.place(), draft.through.home, position), isTailCall);
        } else if (wanted.place() != Names.NONE) {
            Place place = Objects.requireNonNull(places.edit(wanted.place()));
            place.cause = Names.NONE;
            if (watcher != null) {
                places.watchers.add(place.watchers, watcher);
            }
        }
        return position;
    }
}
