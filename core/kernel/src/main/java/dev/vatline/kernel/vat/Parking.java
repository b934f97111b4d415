package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.order.LateIds;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.store.Queues;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Span;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.ParkedTurn;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Starts each call and step of a program, unless it must follow a parked or {@linkplain HeldTurns held} turn. Then it waits in its object's stall.
 *
 * <p>An object with a parked turn takes no other. One more thing waits, to keep "resolution first": Ann's step awaits
 * {@code p} and is stalled, and {@code p} resolves to Bob in the same vat. A call that comes to Bob through {@code p} must
 * follow her step, so it stalls him, and his later calls wait behind it. His steps go on. A step only ever waits for a
 * turn of its own object, so stalls cannot wait for each other in a ring.
 *
 * <p>A step that is {@linkplain Turn.Parked#ALONE parked alone} has a stall to itself, under its own id. So its object goes on,
 * while calls through its promises follow it as they follow any stalled step. A retry makes it ready again.
 */
public final class Parking {
    /** What waits for one object. It keeps the object alive. */
    public static final class Stall {
        /** The parked turn, which is at the head of one of the queues, or {@link Names#NONE}. */
        public long parked;

        /** Whether the first call has had a turn. The vat has then adopted the references in its first message. */
        public boolean isCallTried;

        public Span calls = new Span();
        public Span steps = new Span();

        /** Unless it is zero, only the steps before this index go before the first call. */
        long stepsFirst;

        boolean isCallNext() {
            return steps.isEmpty() || (stepsFirst != 0 && steps.head() >= stepsFirst);
        }

        void write(Encoder out) {
            calls.write(out.name(parked).flag(isCallTried));
            steps.write(out);
            if (stepsFirst != 0) {
                out.number(stepsFirst);
            }
        }

        public static Stall read(Decoder in) {
            Stall stall = new Stall();
            stall.parked = in.name();
            stall.isCallTried = in.flag();
            stall.calls = Span.read(in);
            stall.steps = Span.read(in);
            stall.stepsFirst = in.remaining() > 0 ? in.number() : 0;
            return stall;
        }
    }

    /** A continuation that is ready, with the promises that it awaited. It may be cancelled while it waits. */
    public record StalledStep(long id, long[] promises) {
        void write(Encoder out) {
            out.name(id).names(promises);
        }

        public static StalledStep read(Decoder in) {
            return new StalledStep(in.name(), in.names());
        }
    }

    private static final long SEVERAL = Names.NONE;
    private static final int STEP_STALLS = 64;

    public final ParkedTurns parkedTurns;
    public final Queues<Call> calls;

    private final Store store;
    private final Vats vats;
    private final Continuations continuations;
    private final ObjectThrottle pacing;
    private final Turns turns;
    private final HeldTurns heldTurns;
    private final Protocol protocol;
    private final Table<Stall> stalls;
    private final Table<Call> stalledCalls;
    private final Queues<StalledStep> steps;

    /** By vat and promise: how many stalled steps awaited it. See also {@link #followerKey}. */
    private final Table<Long> awaited;

    private final PrunedCalls prunedCalls;

    public Parking(
            Store store,
            Vats vats,
            Continuations continuations,
            ObjectThrottle pacing,
            Turns turns,
            HeldTurns heldTurns,
            ParkedTurns parkedTurns,
            Protocol protocol) {
        this.store = store;
        this.vats = vats;
        this.continuations = continuations;
        this.pacing = pacing;
        this.turns = turns;
        this.heldTurns = heldTurns;
        this.parkedTurns = parkedTurns;
        this.protocol = protocol;
        stalls = store.table(Space.STALLS, Stall::write, Stall::read);
        stalledCalls = store.table(Space.STALLED_CALLS, Call::writeFields, Call::readFields);
        calls = new Queues<>(stalledCalls, new LateIds(store, Space.STALLED_CALLS)::name);
        steps = new Queues<>(store.table(Space.STALLED_STEPS, StalledStep::write, StalledStep::read));
        awaited = store.table(Space.STALLED_PROMISES, (count, out) -> out.number(count), Decoder::number);
        prunedCalls = new PrunedCalls(awaited, protocol.clists);
    }

    /** Every parked turn. */
    public List<ParkedTurn> list() {
        return parkedTurns.rows.allKeys().stream()
                .map(key -> describe(key.minor(), Objects.requireNonNull(parkedTurns.rows.peek(0, key.minor()))))
                .toList();
    }

    public ParkedTurn describe(long id, ParkedTurns.Row row) {
        Stall stall = stalls.peek(row.vat, row.object);
        long waiting = stall == null ? 0 : Math.max(0, stall.calls.length() + stall.steps.length() - 1);
        Continuation alone = row.object == id ? continuations.peek(row.vat, id) : null;
        long object = alone == null ? row.object : alone.object;
        return new ParkedTurn(
                id, row.timeMillis, vats.nameOf(row.vat), object, row.isCall, row.failure, row.attempts, waiting);
    }

    public Stall stallOf(long vat, long object) {
        return Objects.requireNonNull(stalls.peek(vat, object));
    }

    /** The promises that a stalled call came through, if it is still there. */
    public long[] via(long object, long index) {
        Call call = stalledCalls.peek(object, index);
        return call == null ? Via.NONE : Via.promises(call.via());
    }

    /**
     * Returns whether a call must stay where it is for another step: the waiters of its promises go first, it is not yet
     * known whether it follows a stalled step, or there is no memory for its references.
     */
    public boolean putsOff(Vat vat, Call call) {
        return turns.tellsFirst(vat, call)
                || (needsSearch(call) && !prunedCalls.search(vat.id, call.target()))
                || turns.heapWaits.putsOff(vat, call.steps().first().copies());
    }

    /** Delivers a call to one of a program's objects, now or later. */
    public void deliver(Vat vat, Call call) {
        if (stalls.peek(vat.id, call.target()) != null || followsStalledStep(vat, call)) {
            calls.push(call.target(), stall(vat, call.target()).calls, call);
            return;
        }
        turns.admit(vat, call);
        Turn attempt = turns.deliver(vat, call, 0);
        if (attempt != null) {
            Stall stall = stall(vat, call.target());
            calls.push(call.target(), stall.calls, call);
            parkCall(vat, stall, call, attempt);
        }
    }

    /** Runs a continuation that is ready, now or later. */
    public void resume(Vat vat, long id, Continuation step) {
        Stall stall = stalls.edit(vat.id, step.object);
        if (stall != null) {
            pushStep(vat, step.object, stall, id, step);
            if (stall.parked == Names.NONE) {
                // Each step that arrives lets one out, so that a loop of steps cannot keep the stall from emptying.
                runStep(vat, step.object, stall);
            }
            return;
        }
        Turn attempt = tryStep(vat, id, step, 0);
        if (attempt != null) {
            stall = stall(vat, step.object);
            pushStep(vat, step.object, stall, id, step);
            park(vat, stall, id, step.object, false, attempt);
        }
    }

    /**
     * Acts on a {@link Mail.Resume}, and returns false if nothing more can go yet. The mail stays at the head of the inbox
     * until then, since what it lets out is older than all the rest.
     */
    public boolean drain(Vat vat, long object) {
        if (isOfOneStep(object)) {
            decideAlone(vat, object);
            return false;
        }
        return !pacing.isPaced(vat.id, object) && letOneOut(vat, object);
    }

    /**
     * As {@link #drain}, for a paced object whose debt allows a turn. Its stall is older than all that its pace holds, and
     * cannot wait for the pace to end: a loop of steps can keep that going until one of the stalled calls has run.
     */
    public boolean drainPaced(Vat vat, long object) {
        return stalls.peek(vat.id, object) != null && pacing.allowsTurn(vat.id, object) && letOneOut(vat, object);
    }

    public void serveNextSender(Vat vat) {
        pacing.rationing.serveNext(vat.id, object -> !isOfOneStep(object) && serve(vat, object));
    }

    private boolean serve(Vat vat, long object) {
        Stall stall = stallOf(vat.id, object);
        if (stall.stepsFirst == 0 && stall.parked == Names.NONE && !stall.calls.isEmpty()) {
            // A loop of sending steps always has one waiting, and must not keep the calls out.
            Objects.requireNonNull(stalls.edit(vat.id, object)).stepsFirst = stall.steps.tail();
        }
        boolean hasGone = pacing.isPaced(vat.id, object) ? drainPaced(vat, object) : letOneOut(vat, object);
        if (hasGone) {
            wake(vat, object);
        }
        return hasGone;
    }

    private boolean letOneOut(Vat vat, long object) {
        vat.isTurnDeferred = false;
        return tryNext(vat, object) && !vat.isTurnDeferred;
    }

    private boolean tryNext(Vat vat, long object) {
        Stall stall = stalls.edit(vat.id, object);
        if (stall == null) {
            return false;
        }
        ParkedTurns.Row parked = parkedTurns.rows.peek(0, stall.parked);
        if (parked != null && parked.decision == ParkedTurns.Decision.WAIT) {
            return false;
        }
        Call call = stall.calls.isEmpty() ? null : calls.get(object, stall.calls.head());
        boolean isCallNext = parked == null ? stall.isCallNext() : parked.isCall;
        if (parked != null && parked.decision == ParkedTurns.Decision.FAIL) {
            failParked(vat, stall, parked);
        } else if (isCallNext && call != null && putsOff(vat, call)) {
            return true;
        } else if (isCallNext && call != null && !followsStalledStep(vat, call)) {
            runCall(vat, stall, call);
        } else if (parked != null && parked.isCall) {
            // Since it was parked, a step has come to await a promise that it came through. That step goes first.
            unpark(stall);
        } else if (!stall.steps.isEmpty()) {
            runStep(vat, object, stall);
        } else {
            if (call == null) {
                remove(vat, object);
            }
            return false;
        }
        return true;
    }

    /** Lets a vat's held turn take effect, and returns false if it is still being written. */
    public boolean finishHeld(Vat vat) {
        HeldTurn held = heldTurns.written(vat.id);
        if (held == null) {
            return false;
        }
        heldTurns.release(vat.id);
        vat.awaitedHeapBytes = 0;
        long object = held.actor.object();
        Stall stall = Objects.requireNonNull(stalls.edit(vat.id, object));
        ParkedTurns.Row parked = parkedTurns.rows.peek(0, stall.parked);
        if ((parked != null && parked.decision == ParkedTurns.Decision.FAIL) || !held.approve()) {
            held.forget();
            return true;
        }
        if (held.isContinuation) {
            long id = steps.get(object, stall.steps.head()).id;
            turns.apply(vat, held.actor, id, Objects.requireNonNull(continuations.peek(vat.id, id)), held.turn);
            popStep(vat, object, stall);
        } else {
            turns.apply(vat, held.actor, calls.get(object, stall.calls.head()), held.turn);
            popCall(vat, object, stall);
        }
        unpark(stall);
        if (stall.calls.isEmpty() && stall.steps.isEmpty()) {
            remove(vat, object);
        }
        return true;
    }

    /** Has an object's stall looked at again, if it has one. This must follow the end of its pacing. */
    public void wake(Vat vat, long object) {
        if (stalls.peek(vat.id, object) != null && !pacing.isPaced(vat.id, object) && !vat.isEnding) {
            vats.post(vat.id, new Mail.Resume(object));
        }
    }

    /** Wakes a page of a vat's stalls, and posts the rest. */
    public void wakeSome(Vat vat, Mail.ResumeAll mail) {
        long[] objects = stalls.minors(vat.id, mail.fromObject(), STEP_STALLS);
        wakeEach(vat, objects);
        if (objects.length == STEP_STALLS) {
            vats.post(vat.id, new Mail.ResumeAll(objects[STEP_STALLS - 1] + 1));
        }
    }

    /** Drops what is in memory of a vat that is no longer here. */
    public void forget(long vat) {
        prunedCalls.forget(vat);
        turns.diskWaits.forget(vat);
        turns.pausedVats.forget(vat);
        pacing.rationing.forget(vat);
    }

    /** Removes one thing that waits in an ended vat, and returns false if there was none. */
    public boolean dismantle(Vat vat) {
        forget(vat.id);
        long[] objects = stalls.minors(vat.id, 0, 1);
        for (long object : objects) {
            Stall stall = Objects.requireNonNull(stalls.edit(vat.id, object));
            unpark(stall);
            if (stall.isCallTried) {
                turns.fail(vat, popCall(vat, object, stall), Errors.vatEnded());
            } else if (!stall.calls.isEmpty()) {
                protocol.replies.reject(popCall(vat, object, stall), Errors.vatEnded());
            } else if (!stall.steps.isEmpty()) {
                popStep(vat, object, stall);
            } else {
                remove(vat, object);
            }
        }
        return objects.length > 0;
    }

    private void runCall(Vat vat, Stall stall, Call call) {
        if (!stall.isCallTried) {
            turns.admit(vat, call);
        }
        Turn attempt = turns.deliver(vat, call, parkedTurns.pardonedMillis(stall.parked));
        if (attempt != null) {
            parkCall(vat, stall, call, attempt);
        } else {
            unpark(stall);
            popCall(vat, call.target(), stall);
        }
    }

    private void runStep(Vat vat, long object, Stall stall) {
        long id = steps.get(object, stall.steps.head()).id;
        Continuation step = continuations.peek(vat.id, id);
        Turn attempt = step == null ? null : tryStep(vat, id, step, parkedTurns.pardonedMillis(id));
        if (attempt != null) {
            park(vat, stall, id, object, false, attempt);
            return;
        }
        if (isAlone(vat, id)) {
            stall.parked = Names.NONE;
        } else {
            unpark(stall);
        }
        popStep(vat, object, stall);
    }

    /** Runs a step, and returns its turn if its object must wait for that. */
    private @Nullable Turn tryStep(Vat vat, long id, Continuation step, long pardonedMillis) {
        boolean wasAlone = isAlone(vat, id);
        if (wasAlone && failAloneIfDecided(vat, id, step)) {
            return null;
        }
        Turn attempt = turns.resume(vat, id, step, pardonedMillis);
        if (attempt != null && attempt.parked() == Turn.Parked.ALONE) {
            Stall own = stalls.editOrAdd(vat.id, id, Stall::new);
            if (!wasAlone) {
                pushStep(vat, id, own, id, step);
            }
            park(vat, own, id, id, false, attempt);
            return null;
        }
        if (wasAlone) {
            unparkAlone(vat, id);
        }
        return attempt;
    }

    /** Whether what a stall is kept under is a step that is parked alone, and not an object. */
    static boolean isOfOneStep(long stall) {
        return Names.kind(stall) == Names.Kind.RECORD;
    }

    private boolean isAlone(Vat vat, long id) {
        return stalls.size() > 0 && stalls.peek(vat.id, id) != null;
    }

    private void decideAlone(Vat vat, long id) {
        if (!isAlone(vat, id)) {
            return;
        }
        Continuation step = continuations.peek(vat.id, id);
        if (step == null) {
            unparkAlone(vat, id);
        } else if (!failAloneIfDecided(vat, id, step)) {
            vats.notice(vat.id, id);
        }
    }

    private boolean failAloneIfDecided(Vat vat, long id, Continuation step) {
        ParkedTurns.Row parked = Objects.requireNonNull(parkedTurns.rows.peek(0, id));
        if (parked.decision != ParkedTurns.Decision.FAIL) {
            return false;
        }
        turns.fail(vat, id, step, parked.resolver, parked.failure);
        unparkAlone(vat, id);
        return true;
    }

    private void unparkAlone(Vat vat, long id) {
        Stall own = Objects.requireNonNull(stalls.remove(vat.id, id));
        popStep(vat, id, own);
        unpark(own);
    }

    private void failParked(Vat vat, Stall stall, ParkedTurns.Row parked) {
        Continuation step = continuations.peek(vat.id, stall.parked);
        if (parked.isCall) {
            turns.fail(vat, popCall(vat, parked.object, stall), parked.failure.asNotRun());
        } else {
            if (step != null) {
                turns.fail(vat, stall.parked, step, parked.resolver, parked.failure);
            }
            popStep(vat, parked.object, stall);
        }
        unpark(stall);
    }

    private void parkCall(Vat vat, Stall stall, Call call, Turn attempt) {
        if (!stall.isCallTried) {
            stall.isCallTried = true;
            protocol.clists.mention(vat.id, call.steps().first().value().references());
        }
        long id = stall.parked == Names.NONE ? store.fresh(Names.Kind.RECORD) : stall.parked;
        park(vat, stall, id, call.target(), true, attempt);
    }

    private void park(Vat vat, Stall stall, long id, long object, boolean isCall, Turn attempt) {
        if (attempt.isParked()) {
            stall.parked = id;
            stall.stepsFirst = 0;
            parkedTurns.park(id, vat.id, object, isCall, attempt);
        } else if (!pacing.isPaced(vat.id, object) && !vat.isTurnDeferred) {
            // The turn is held. If it is forgotten, this has it run again, and before any later timer.
            vats.resumeFirst(vat, object);
        }
    }

    private void unpark(Stall stall) {
        parkedTurns.rows.remove(0, stall.parked);
        stall.parked = Names.NONE;
    }

    private Call popCall(Vat vat, long object, Stall stall) {
        Call call = calls.pop(object, stall.calls);
        stall.stepsFirst = 0;
        if (stall.isCallTried) {
            stall.isCallTried = false;
            protocol.clists.unmention(vat.id, call.steps().first().value().references());
        }
        return call;
    }

    private boolean needsSearch(Call call) {
        return awaited.size() > 0 && Via.contains(call.via(), Via.PRUNED);
    }

    private boolean followsStalledStep(Vat vat, Call call) {
        if (awaited.size() == 0) {
            return false;
        }
        long[] candidates = needsSearch(call)
                ? Via.join(call.via(), new long[] {prunedCalls.found(vat.id, call.target())})
                : call.via();
        for (long promise : Via.promises(candidates)) {
            Outcome outcome = awaited.peek(vat.id, promise) == null ? null : protocol.clists.outcome(vat.id, promise);
            if (outcome instanceof Outcome.Reference(long object) && object == call.target()) {
                return true;
            }
            // A promise that has broken for this vat alone still brings others' calls.
            if (outcome instanceof Outcome.Failure failure
                    && (Errors.isLoss(failure) || Via.contains(call.via(), promise))) {
                Long known = awaited.peek(vat.id, followerKey(promise));
                awaited.put(
                        vat.id,
                        followerKey(promise),
                        known == null || known == call.target() ? call.target() : SEVERAL);
                return true;
            }
        }
        return false;
    }

    /** Where {@link #awaited} has the object whose calls follow the steps on a broken promise, or {@link #SEVERAL}. */
    private static long followerKey(long promise) {
        return Names.beside(promise, 0, Names.Kind.OBJECT);
    }

    private void pushStep(Vat vat, long owner, Stall stall, long id, Continuation step) {
        long[] promises = Arrays.stream(step.awaited()).filter(Names::isPromise).toArray();
        steps.push(owner, stall.steps, new StalledStep(id, promises));
        protocol.clists.mention(vat.id, promises);
        for (long promise : promises) {
            awaited.put(vat.id, promise, Objects.requireNonNullElse(awaited.peek(vat.id, promise), 0L) + 1);
            prunedCalls.review(vat.id, promise);
        }
    }

    private void popStep(Vat vat, long owner, Stall stall) {
        long[] promises = steps.pop(owner, stall.steps).promises;
        for (long promise : promises) {
            long others = Objects.requireNonNull(awaited.remove(vat.id, promise)) - 1;
            if (others > 0) {
                awaited.add(vat.id, promise, others);
            } else {
                wakeTarget(vat, promise);
            }
        }
        protocol.clists.unmention(vat.id, promises);
    }

    /** Calls that came through a promise have settled it, so its entry says whose stall they are in, unless it had broken. */
    private void wakeTarget(Vat vat, long promise) {
        if (protocol.clists.outcome(vat.id, promise) instanceof Outcome.Reference(long target)) {
            wake(vat, target);
        }
        Long follower = awaited.remove(vat.id, followerKey(promise));
        if (follower != null && follower != SEVERAL) {
            wake(vat, follower);
        } else if (follower != null && !vat.isEnding) {
            vats.post(vat.id, new Mail.ResumeAll(Names.NONE));
        }
    }

    private void wakeEach(Vat vat, long[] objects) {
        Arrays.stream(objects).filter(object -> !isOfOneStep(object)).forEach(object -> wake(vat, object));
    }

    private Stall stall(Vat vat, long object) {
        return stalls.editOrAdd(vat.id, object, () -> {
            protocol.exports.hold(object, 1);
            return new Stall();
        });
    }

    private void remove(Vat vat, long object) {
        stalls.remove(vat.id, object);
        if (!isOfOneStep(object)) {
            protocol.exports.release(object, 1);
        }
    }
}
