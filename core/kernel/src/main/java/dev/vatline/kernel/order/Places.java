package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Lineage;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.Abandonments;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Queues;
import dev.vatline.kernel.store.Rosters;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The promises whose home is here: how they are made, resolved and retired. {@link Forwarding} moves what they hold. */
public final class Places {

    final Rosters<Watcher> watchers;

    private final Queues<Frame> held;
    private final Store store;
    private final RunQueue agenda;
    private final Alarms alarms;
    private final Exports exports;
    private final Handles handles;
    private final CLists clists;
    private final Transit transit;
    private final Adoption adoption;
    private final Supplier<FailureList> failures;
    private final Abandonments abandonments;
    private final Table<Place> places;

    public Places(
            Store store,
            RunQueue agenda,
            Alarms alarms,
            Exports exports,
            Handles handles,
            CLists clists,
            Transit transit,
            Adoption adoption,
            Supplier<FailureList> failures,
            Abandonments abandonments) {
        this.store = store;
        this.agenda = agenda;
        this.alarms = alarms;
        this.exports = exports;
        this.handles = handles;
        this.clists = clists;
        this.transit = transit;
        this.adoption = adoption;
        this.failures = failures;
        this.abandonments = abandonments;
        places = store.table(Space.PLACES, Place::write, handles::readPlace);
        held = new Queues<>(
                store.table(Space.HELD, Frame::write, Frame::read), new LateIds(store, Space.HELD)::nameFrame);
        watchers = new Rosters<>(store, Space.WATCHERS, Watcher::ticket, Watcher::write, Watcher::read);
        exports.impliedResolvers = this::enterResolver;
    }

    /** Gives the resolver of a promise a row of its own, if the place has stood for it. */
    private void enterResolver(long promise) {
        Place place = peek(promise);
        if (place != null && place.impliesResolver) {
            Objects.requireNonNull(edit(promise)).impliesResolver = false;
            exports.addResolver(Place.resolverOf(promise), promise);
        }
    }

    private void remove(long promise) {
        Place gone = places.remove(promise, 0);
        if (gone != null && gone.impliesResolver) {
            exports.addResolver(Place.resolverOf(promise), promise);
        }
    }

    /** Makes a place with a count of one. */
    Place add(long promise, boolean isHidden, Lineage lineage, long cause) {
        Place place = places.editOrAdd(promise, 0, () -> new Place(isHidden, lineage, abandonments.repairedLosses()));
        place.cause = cause;
        place.sinceMillis = store.timeMillis();
        return place;
    }

    /** Notes that a loss has touched a name's counts, if it is a promise with a place here. */
    void doubtCounts(long name) {
        Place place = Names.isPromise(name) ? edit(name) : null;
        if (place != null) {
            place.losses = 0;
        }
    }

    /** Adds a watcher in place of any with its ticket. */
    void watch(Place place, Watcher watcher) {
        boolean counts = Replies.isOperator(watcher.holder(), watcher.ticket());
        Watcher earlier = counts ? watchers.remove(place.watchers, watcher.ticket()) : null;
        watchers.add(place.watchers, earlier == null ? watcher : watcher.plus(earlier));
    }

    void hold(long promise, Place place, Frame frame) {
        place.heldBytes += frame.sizeBytes();
        held.push(promise, place.held, frame);
    }

    /** Has the last frame that it holds stand for this one too, and returns false if that is of another kind. */
    boolean joinUnseen(Frame.Unseen frame, Place place) {
        long index = place.held.tail() - 1;
        if (place.held.isEmpty()
                || !(held.get(frame.target(), index) instanceof Frame.Unseen last)
                || (last.look() == Frame.Look.NOT_YET) != (frame.look() == Frame.Look.NOT_YET)) {
            return false;
        }
        long owner = last.owner() == frame.owner() ? last.owner() : Names.NONE;
        held.replace(
                frame.target(),
                index,
                _ -> new Frame.Unseen(last.target(), last.look(), last.via(), last.times() + frame.times(), owner));
        return true;
    }

    Frame firstHeld(long promise, Place place) {
        return held.get(promise, place.held.head());
    }

    Frame takeHeld(long promise, Place place) {
        Frame frame = held.pop(promise, place.held);
        place.heldBytes -= frame.sizeBytes();
        return frame;
    }

    /** Changes a call that waits in a place, if it is still there. */
    public void replaceHeld(long promise, long index, UnaryOperator<Call> change) {
        held.replace(promise, index, frame -> frame instanceof Call call ? change.apply(call) : frame);
    }

    /** Settles a promise that the kernel decides, to an outcome with no references. */
    public void settle(long promise, Outcome outcome) {
        resolve(promise, new Answer(outcome, List.of(), Via.NONE), false);
    }

    /** Notes that another kernel now decides a promise, and will send its answer. */
    void awaitAnswer(long promise) {
        Place place = edit(promise);
        if (place != null) {
            place.cause = Names.NONE;
        }
    }

    /** Breaks an unresolved place that is not the result of a call, and returns whether it did. */
    public boolean breakWith(long promise, Outcome.Failure failure) {
        Place place = places.peek(promise, 0);
        if (place == null || place.isResolved() || place.lineage.call() != Names.NONE) {
            return false;
        }
        resolve(promise, Answer.of(failure), false);
        return true;
    }

    public boolean isResolved(long promise) {
        Place place = places.peek(promise, 0);
        return place != null && place.isResolved();
    }

    @Nullable
    Place peek(long promise) {
        return places.peek(promise, 0);
    }

    @Nullable
    Place edit(long promise) {
        return places.edit(promise, 0);
    }

    /**
     * Resolves a place. What it holds moves on in later steps.
     *
     * @param ran whether it is the result of a call that ran
     */
    void resolve(long promise, Resolution resolution, boolean ran) {
        Place place = edit(promise);
        if (place == null || place.isResolved()) {
            transit.discard(resolution);
            return;
        }
        if (place.halt != null) {
            alarms.cancel(place.halt.untilMillis(), promise);
            transit.discard(place.halt.onward());
            place.halt = null;
        }
        place.ran |= ran;
        switch (resolution) {
            case Resolution.Onward onward -> place.forwarder = handles.open(Handle.of(onward));
            case Answer answer -> {
                place.via = answer.via();
                if (answer.outcome() instanceof Outcome.Reference) {
                    place.forwarder = handles.open(
                            Handle.of((Copy.OfObject) answer.copies().getFirst()));
                } else {
                    adoption.adopt(promise, answer.copies());
                    clists.mention(promise, answer.outcome().references());
                    place.value = answer.outcome();
                    if (Copy.hasTickets(answer.copies())) {
                        place.lookahead = new Lookahead();
                        place.lookahead.take(answer);
                    }
                }
            }
        }
        tend(promise, place);
    }

    /** Tells a place the answer for a promise that its value leads to, unless its {@link Lookahead} ends there. */
    void tell(long holder, long promise, long ticket, Answer answer) {
        Place place = edit(holder);
        Lookahead ahead = place == null || !adoption.awaits(holder, promise, ticket) ? null : place.lookahead;
        if (ahead == null) {
            adoption.tell(holder, promise, ticket, answer);
            return;
        }
        long greatest = Lookahead.greatestIn(answer);
        // A promise that leads to no other can be in no ring, so any number of those may be left at their homes.
        boolean isExcess = greatest == Names.NONE
                && !(answer.outcome() instanceof Outcome.Reference)
                && transit.rooms.isExcess(answer, ahead.bytes);
        if (isExcess || AnswerBudgets.fillsFrame(answer, ahead.bytes)) {
            adoption.unwatch(holder, promise, answer);
        } else if (greatest > ahead.greatest && !hasStopped(holder, ahead)) {
            ahead.stop = promise;
            ahead.beyond = greatest;
            adoption.unwatch(holder, promise, answer);
        } else {
            ahead.take(answer);
            adoption.tell(holder, promise, ticket, answer);
            if (ahead.greatest >= ahead.beyond && hasStopped(holder, ahead)) {
                transit.watchAgain(holder, clists.use(holder, ahead.stop));
                ahead.stop = Names.NONE;
            }
        }
    }

    /** The promise at which it stopped may since have come, settled, in another's answer. */
    private boolean hasStopped(long holder, Lookahead ahead) {
        Entry entry = ahead.stop == Names.NONE ? null : clists.peek(holder, ahead.stop);
        return entry != null && entry.isUnwatched();
    }

    /**
     * As {@link #resolve}, to something that a program chose, which may lead back here. A watch that goes round a cycle
     * breaks it, so one is sent that answers to nobody. Any other could be cancelled on its way.
     *
     * <p>No cycle leads only to younger promises, so such a step need not start that search. It must take up one that came too soon.
     */
    void decide(long promise, Resolution resolution, boolean ran) {
        if (!ran && promise != Names.NONE && (peek(promise) == null || isResolved(promise))) {
            takeLate(resolution);
            return;
        }
        resolve(promise, resolution, ran);
        if (resolution instanceof Resolution.Onward onward) {
            Place place = edit(promise);
            if (place != null && (place.wasSearched || !onward.isYounger())) {
                probe(place);
            }
        }
    }

    /**
     * Has a forwarder keep what it holds, and watch for its final value. See {@link Convoys}. The watch follows every call
     * that has gone on, and so does the answer's fence, so the calls that wait here cannot overtake those.
     */
    void halt(long promise, Place place, long millis) {
        Handle next = Objects.requireNonNull(place.forwarder);
        // The caller's watcher has the promise as its ticket, and can wait in the same place as this one.
        Watcher own = Watcher.of(store.kernel(), promise, store.fresh(Names.Kind.RECORD));
        long watch = handles.emit(next, Handles.Order.FENCED, new Frame.Watch(next.name, false, own));
        place.forwarder = null;
        place.convoy = Convoys.NONE;
        place.halt = new Place.Halt(new Resolution.Onward(next.name, next.home, watch), store.timeMillis() + millis);
        alarms.set(place.halt.untilMillis(), new Alarms.Alarm(Alarms.Kind.PLACE, Names.NONE, promise, 0));
    }

    /** Cancels a watch that a halted place had sent on. Whatever the place sends next follows this. */
    void cancelBeyondHalt(Place place, long ticket, long[] via) {
        Place.Halt halt = Objects.requireNonNull(place.halt);
        Handle next = handles.open(Handle.of(halt.onward()));
        long close = handles.emit(
                next, Handles.Order.LAZY, new Frame.Close(next.name, false, ticket, Frame.Reach.WATCH, via));
        place.halt = new Place.Halt(new Resolution.Onward(next.name, next.home, close), halt.untilMillis());
    }

    /** Lets what a place holds follow its call after all, if its halt is over. */
    void endHalt(long promise, Place place) {
        Place.Halt halt = place.halt;
        if (halt != null && halt.untilMillis() <= store.timeMillis()) {
            place.halt = null;
            resolve(promise, halt.onward(), false);
        }
    }

    private void probe(Place place) {
        if (place.forwarder != null && Names.isPromise(place.forwarder.name)) {
            Frame probe = new Frame.Watch(place.forwarder.name, false, Watcher.PROBE);
            handles.emit(place.forwarder, Handles.Order.LAZY, probe);
        }
    }

    /** Whether an unresolved place's outcome would reach nobody but witnesses, if any. */
    boolean isOnlyWitnessed(Place place) {
        return !place.isResolved()
                && place.count <= 0
                && place.held.isEmpty()
                && watchers.allMatch(place.watchers, Watcher::isWitness);
    }

    /** Removes a place that is unresolved, if nobody will ever want its outcome. Returns whether it is gone. */
    boolean removeIfUnwanted(long promise) {
        Place place = places.peek(promise, 0);
        if (place != null && (place.isResolved() || !place.isUnwanted())) {
            return false;
        }
        remove(promise);
        return true;
    }

    /** Turns a forwarder that is part of a cycle into a broken promise. */
    void breakCycle(Place place) {
        if (place.forwarder != null) {
            handles.drop(place.forwarder);
            place.forwarder = null;
            place.value = Errors.cycle();
        }
    }

    /** After any change to a place: schedules what it still holds, or retires it. */
    void tend(long promise, Place place) {
        if (!place.isResolved()) {
            return;
        }
        if (place.isUnwanted()) {
            remove(promise);
            if (place.forwarder != null) {
                handles.drop(place.forwarder);
            } else if (place.value instanceof Outcome.Failure) {
                failures.get().dropUndoneCall(promise, false);
            } else if (place.value != null) {
                clists.unmention(promise, place.value.references());
            }
        } else if (!place.isScheduled && !(place.held.isEmpty() && place.watchers.isEmpty())) {
            place.isScheduled = true;
            agenda.add(RunQueue.Kind.PLACE, promise);
        }
    }

    /** Takes the first use of a resolver whose promise has been broken meanwhile. No holder will hear of it, so a failure is listed. */
    private void takeLate(Resolution resolution) {
        switch (resolution) {
            case Answer answer -> {
                transit.discard(answer.copies());
                if (answer.outcome() instanceof Outcome.Failure failure) {
                    failures.get().add(failure);
                }
            }
            case Resolution.Onward onward -> {
                Handle next = handles.open(Handle.of(onward));
                long host = Names.systemVat(store.kernel());
                handles.emit(
                        next,
                        Handles.Order.ASIDE,
                        new Frame.Watch(next.name, false, Watcher.of(store.kernel(), host, host)));
                handles.drop(next);
            }
        }
    }
}
