package dev.vatline.kernel.order;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.flow.Window;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Slice;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a place does with the calls, watches and closes that reach it. */
public record Forwarding(
        Store store,
        RunQueue agenda,
        Alarms alarms,
        Links links,
        Handles handles,
        Transit transit,
        Packing packing,
        Places places,
        Replies replies,
        Relay relay,
        ChainHops chainHops,
        Retirement retirement,
        UnseenResults unseen,
        Pruning pruning,
        HeapClaims heap) {
    /** Does one step of an agenda's task. Watchers go last, so that their answers follow every call that was held. */
    public void drain(long promise, Slice slice) {
        Place place = places.edit(promise);
        if (place == null) {
            return;
        }
        if (!place.isResolved()) {
            place.isScheduled = false;
            places.endHalt(promise, place);
            return;
        }
        // A long queue is already saved here, and would only be saved again in the outbox.
        if (place.held.length() > Costs.SLICE_STEPS
                && place.forwarder != null
                && links.isBehind(agenda.flow(), place.forwarder.home)) {
            alarms.set(
                    store.timeMillis() + Window.MOVING_POLL_MILLIS,
                    new Alarms.Alarm(Alarms.Kind.PLACE, agenda.flow(), promise, 0));
            return;
        }
        for (int steps = 0;
                place.isResolved()
                        && !(place.held.isEmpty() && place.watchers.isEmpty())
                        && (steps == 0 || !slice.isOver(steps));
                steps++) {
            if (!heap.claimsToDrain(promise, place, places)) {
                long dueMillis = store.timeMillis() + HeapClaims.POLL_MILLIS;
                // The alarm of an earlier halt may be for the same moment.
                alarms.cancel(dueMillis, promise);
                alarms.set(dueMillis, new Alarms.Alarm(Alarms.Kind.PLACE, agenda.flow(), promise, 0));
                return;
            }
            if (!place.held.isEmpty()) {
                forwardHeld(promise, place);
            } else {
                forward(promise, place, Objects.requireNonNull(places.watchers.pop(place.watchers)));
            }
        }
        place.isScheduled = false;
        places.tend(promise, place);
    }

    void call(Call call, Place place) {
        if (isAwaitedBy(call.target(), place, call.reply().watcher())) {
            replies.reject(call, Errors.waitsForItself());
            return;
        }
        enqueue(call.target(), place, call);
    }

    void watch(Frame.Watch watch, Place place) {
        place.count += watch.holds() ? 1 : 0;
        place.wasSearched |= watch.watcher().isProbe() && !place.isResolved();
        if (isAwaitedBy(watch.target(), place, watch.watcher())) {
            places.settle(watch.target(), Errors.cycle());
            return;
        }
        // A place whose value leads back to it watches itself. Until that watch is answered, each answer starts another
        // watch, so new watches must not be served ahead of it.
        boolean isDrained = place.held.isEmpty() && place.watchers.isEmpty();
        // Each answer is a copy of the value, and one packet can bring thousands of watches.
        boolean mayAnswerNow = isDrained && (place.value == null || isSmall(place.value) || !store.isBatchFull());
        if (place.isResolved()
                && (watch.watcher().isProbe() || (mayAnswerNow && heap.claimsToDrain(watch.target(), place, places)))) {
            forward(watch.target(), place, watch.watcher());
        } else if (!watch.watcher().isProbe()) {
            places.watch(place, watch.watcher());
        }
        places.tend(watch.target(), place);
    }

    void close(Frame.Close close, Place place) {
        place.count -= close.drops() ? 1 : 0;
        boolean isCancelled = places.watchers.remove(place.watchers, close.ticket()) != null;
        if (close.reach() != Frame.Reach.WATCH) {
            enqueue(close.target(), place, close);
            return;
        }
        // A spare watch with the same ticket may have gone on already.
        boolean mayHaveTwin = place.isResolved() && !Names.isPromise(close.ticket());
        if ((!isCancelled || mayHaveTwin) && close.ticket() != place.cancelledTicket) {
            cancelElsewhere(close, place);
        }
        places.tend(close.target(), place);
    }

    private void cancelElsewhere(Frame.Close close, Place place) {
        if (place.isResolved()) {
            forward(close.target(), place, close);
        } else if (place.halt != null) {
            // Its watch went on before the halt.
            places.cancelBeyondHalt(place, close.ticket(), pass(close.target(), place, close.via()));
        } else if (Names.isPromise(close.ticket())) {
            // This is the maker's own watcher, which is still inside the call.
            place.cancelledTicket = close.ticket();
        }
    }

    /** One stands for all who give up on a promise that stays unresolved, so they do not pile up in it. */
    void unseen(Frame.Unseen frame, Place place) {
        if (!places.joinUnseen(frame, place)) {
            enqueue(frame.target(), place, frame);
        }
    }

    /** Whether a frame has brought the watcher of a place that waits for its final value back to that place. */
    private static boolean isAwaitedBy(long promise, Place place, @Nullable Watcher watcher) {
        return watcher != null && watcher.holder() == promise && watcher.ticket() == promise && !place.isResolved();
    }

    private static boolean isSmall(Outcome value) {
        return value.references().length == 0 && value.sizeBytes() < Limits.SHARED_BYTES;
    }

    /** While a resolved place is draining, each arrival pushes one frame out, so that a stream cannot outrun it. */
    private void enqueue(long promise, Place place, Frame frame) {
        if (place.isResolved() && place.held.isEmpty() && !halts(place, frame)) {
            forward(promise, place, frame);
        } else {
            places.hold(promise, place, frame);
            if (place.isResolved() && heap.claimsToDrain(promise, place, places)) {
                forwardHeld(promise, place);
            }
        }
        places.tend(promise, place);
    }

    private void forwardHeld(long promise, Place place) {
        if (place.convoy != Convoys.NONE && halts(place, places.firstHeld(promise, place))) {
            places.halt(promise, place, relay.convoys().haltMillis());
        } else {
            forward(promise, place, places.takeHeld(promise, place));
        }
    }

    private boolean halts(Place place, Frame frame) {
        return frame instanceof Call call && relay.convoys().halts(place, call);
    }

    private void forward(long promise, Place place, Frame frame) {
        if (frame instanceof Call call) {
            forward(place, call, pass(promise, place, call.via()));
        } else if (frame instanceof Frame.Unseen letGo) {
            unseen.follow(letGo, place, pass(promise, place, letGo.via()));
        } else if (frame instanceof Frame.Close close) {
            long[] via = pass(promise, place, close.via());
            Handle next = place.forwarder;
            if (next != null && (Names.isPromise(next.name) || close.reach() != Frame.Reach.WATCH)) {
                Frame onward = new Frame.Close(next.name, false, close.ticket(), close.reach(), via);
                handles.emit(next, Handles.orderOf(close.reach()), onward);
            }
        }
    }

    private void forward(Place place, Call call, long[] via) {
        if (place.forwarder == null) {
            replies.reject(call, place.value instanceof Outcome.Failure failure ? failure : Errors.notCallable());
        } else if (call.lineage().closesRing(place.lineage)) {
            replies.reject(call, Errors.waitsForItself());
        } else if (Via.count(via) > Limits.PATH_PROMISES) {
            replies.reject(call, Errors.pathTooLong());
        } else {
            handles.steer(place.forwarder);
            Relay.Draft draft = new Relay.Draft(
                    place.forwarder,
                    Handles.Order.FENCED,
                    via,
                    call.tag(),
                    call.lineage().behind(place.lineage),
                    carrier -> transit.move(call.steps(), carrier),
                    call.context());
            chainHops.note(draft.through());
            relay.forward(draft, call, place);
        }
    }

    private void forward(long promise, Place place, Watcher arrived) {
        long[] via = pass(promise, place, arrived.via());
        Watcher watcher = arrived.past(place.ran).through(via);
        Handle next = place.forwarder;
        boolean isTooLong = Via.count(via) > Limits.PATH_PROMISES;
        if (next != null && Names.isPromise(next.name) && !isTooLong) {
            if (place.cancelledTicket == Names.NONE && arrived.via().length > 0 && retirement.hasLetGo(watcher)) {
                // In a loop its close would never catch up, and both would trail all the later rounds.
                place.cancelledTicket = watcher.ticket();
                return;
            }
            Frame onward = new Frame.Watch(next.name, false, watcher);
            handles.emit(next, watcher.isProbe() ? Handles.Order.LAZY : Handles.Order.ASIDE, onward);
        } else if (watcher.isWitness() && !isTooLong) {
            replies.tellWitness(
                    watcher, next != null ? new Outcome.Reference(next.name) : Objects.requireNonNull(place.value));
        } else if (!watcher.isProbe()) {
            replies.answer(
                    watcher,
                    carrier -> isTooLong ? Answer.of(Errors.pathTooLong()) : answer(promise, place, via, carrier));
        }
    }

    private Answer answer(long promise, Place place, long[] via, Carrier carrier) {
        Handle object = place.forwarder;
        return object != null
                ? new Answer(new Outcome.Reference(object.name), List.of(handles.split(object)), via)
                : packing.answer(promise, new Packing.Known(Objects.requireNonNull(place.value), Via.NONE), carrier);
    }

    /** A frame's {@code via} once it has gone through a place. A frame that has been here before has found a cycle. */
    private long[] pass(long promise, Place place, long[] via) {
        if (place.isHidden) {
            return Via.join(via, place.via);
        }
        if (Via.contains(via, promise)) {
            places.breakCycle(place);
        }
        long[] pruned = pruning.pruneOnTheWay(promise, via, places);
        return Via.join(Via.join(pruned, Via.of(promise, store.kernel())), place.via);
    }
}
