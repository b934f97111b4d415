package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.kernel.order.Actor;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.TurnSize;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.turn.RowOnDisk;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run of a turn's program, and the verdict on it: it may take effect, breaks a rule, is parked, is held, or must run again. */
final class TurnAttempt extends TurnView {
    boolean isOneWay;
    private boolean lacksHeap;
    boolean lacksRows;
    private boolean lacksWeight;
    private long heapBytes;

    @Nullable
    Value endedStep;

    TurnAttempt(Turns turns, Vat vat, Actor actor, Value message, boolean isContinuation, byte @Nullable [] grant) {
        super(turns, vat, actor, message, isContinuation, grant);
    }

    Turn run() {
        turns.heap.prefetch(vat.id, object());
        Turn ran = turns.diskWaits.isDiskSlow && mayWaitForRows() ? runInMemory() : turns.programs.run(this);
        if (lacksRows) {
            return ran;
        }
        Turn turn = lighten(ran);
        hasReadTime |= actor.isRecorded();
        if (vat.timerSeal == null && savesStep(turn)) {
            var _ = timerSeal();
        }
        Outcome.Failure breach = breachBy(turn);
        Outcome outcome = breach == null ? turn.outcome() : asReported(breach);
        if (trace() != null) {
            turns.observer.acted(vat.id, turn.acts(), outcome);
        }
        turns.observer.turnEnded(this, outcome);
        if (breach == null && !turn.isParked()) {
            if (seenFailures != null) {
                whenSaved(() -> noteLooks(turn));
            }
            if (standIns != null) {
                whenSaved(standIns::make);
            }
            return turn;
        }
        decide(false);
        // A call that breaks a rule has a caller to tell. A step is the rest of work that has already taken effect.
        // A full vat cannot keep a failed call for a retry, so one that has no caller to tell must wait.
        boolean awaitsRoom = isOneWay && breach != null && Errors.isOverQuota(breach, vat.name);
        boolean isParked = (turn.isParked() || isContinuation || awaitsRoom) && !Names.isHost(object());
        if (isParked && outcome instanceof Outcome.Failure why) {
            turns.observer.turnParked(this, why);
        }
        Turn.Parked how = turn.isParked() ? turn.parked() : Turn.Parked.WITH_ITS_OBJECT;
        return new Turn(List.of(), outcome, isParked ? how : Turn.Parked.NO, turn.resolver());
    }

    /** An object that only waits to be collected must get no turn, so it shows an empty state, as one of a collected cycle does. */
    @Override
    public List<SavedObject> objects(long after, int limit) {
        return super.objects(after, limit).stream()
                .map(it -> turns.protocol.exports.isHeld(it.name()) ? it : new SavedObject(it.name(), Value.EMPTY))
                .toList();
    }

    /** Hosts and services keep some of their state in memory, which a turn that ends half way would upset. */
    private boolean mayWaitForRows() {
        return Turns.runsAProgram(vat)
                && !vat.program.equals(Surroundings.SERVICE)
                && turns.diskWaits.mayWait(object());
    }

    /** Runs the turn, unless it needs the disk. Then its vat waits. */
    private Turn runInMemory() {
        Scouting found = new Scouting(turns.diskWaits, turns.heap, vat);
        try {
            Turn turn = runWith(found);
            if (!found.hasMissed()) {
                return turn;
            }
        } catch (RowOnDisk _) {
            scout(found, actor, message, isContinuation);
        }
        lacksRows = true;
        if (trace() != null) {
            turns.observer.turnEnded(this, Outcome.Data.NOTHING);
        }
        found.finish(
                object(),
                turns.effects.vats(),
                call -> scout(
                        found,
                        Turns.actor(vat, call, null),
                        call.steps().first().value(),
                        false));
        return Turn.NOT_RUN;
    }

    private void scout(Scouting found, Actor by, Value scouted, boolean isStep) {
        if (turns.heap.state(vat.id, by.object()) != null) {
            Actor own = Actor.ofTurn(vat.id, by.object(), null, null).askedBy(by.requester());
            TurnAttempt scout = new TurnAttempt(turns, vat, own, scouted, isStep, null);
            scout.isScout = true;
            var _ = scout.runWith(found);
            scout.decide(false);
        }
    }

    private Turn runWith(Scouting found) {
        scouting = found;
        try {
            Turn turn = turns.programs.run(this);
            if (scouting != null) {
                found.noteWrites(object(), turn);
            }
            return turn;
        } finally {
            scouting = null;
        }
    }

    /** A full vat refuses a sound call whole, and never keeps it for a retry. Its caller must be able to refund it. */
    private Outcome.Failure asReported(Outcome.Failure breach) {
        return !isContinuation && Errors.isOverQuota(breach, vat.name) ? breach.asNotRun() : breach.asRan();
    }

    private Turn lighten(Turn turn) {
        standIns = isHandingOut ? turns.handOuts.new Plan(vat.id) : null;
        return standIns == null ? turn : standIns.lighten(turn);
    }

    /** Null too if the turn cannot be checked yet, for lack of memory or of its vat's exact size. */
    private Outcome.@Nullable Failure breachBy(Turn turn) {
        Outcome.Failure breach = standIns == null ? null : standIns.refusal();
        if (breach == null && !claims(turns.heapWaits.entryBytes(turn.acts(), turn.outcome(), object(), this))) {
            return null;
        }
        if (breach == null) {
            breach = Rules.check(turns.caps, actor, this, turn.acts(), turn.outcome());
        }
        if (breach == null) {
            breach = turns.effects.topics().check(vat.id, turn.acts());
        }
        if (breach == null) {
            // A step, or a call that was kept before, only takes its own place.
            boolean isNewlyKept = endedStep == null
                    && !turn.isParked()
                    && turn.outcome() instanceof Outcome.Failure
                    && turn.acts().isEmpty();
            breach = isNewlyKept
                    ? turns.quotas.checkFailedCall(vat)
                    : turns.quotas.check(vat, turn.acts(), endedStep, () -> upgrade(turn));
            if (breach != null && turns.quotas.isEstimating(vat)) {
                lacksWeight = true;
                vat.awaitsWeighing = true;
                return null;
            }
        }
        if (breach != null) {
            return breach;
        }
        long bytes = TurnSize.weigh(turns.protocol, vat.id, turn.acts(), turn.outcome(), turns.caps.nodeBytes());
        return claims(bytes) ? TurnSize.refusal(bytes, turns.caps.nodeBytes()) : null;
    }

    /** A host's turn cannot wait. */
    private boolean claims(long bytes) {
        heapBytes = Math.max(heapBytes, bytes);
        lacksHeap = !Names.isHost(object()) && !turns.heapWaits.claims(vat.id, heapBytes);
        return !lacksHeap;
    }

    /** The acts of a turn that would only load and save the object, and the rows that this one enlarges or may have moved. They are never applied. */
    private List<Act> upgrade(Turn turn) {
        List<byte[]> enlarged = new ArrayList<>();
        for (Act act : turn.acts()) {
            if (act instanceof Act.Put put && put.object() == object()) {
                Value old = row(put.key());
                if (old != null && (put.row() == null || Growth.weigh(put.row()) > Growth.weigh(old))) {
                    enlarged.add(put.key());
                }
            }
        }
        Turn idle = runIdle(enlarged);
        // A turn may overwrite a row that cannot be read.
        return (idle.outcome() instanceof Outcome.Failure && !enlarged.isEmpty() ? runIdle(List.of()) : idle).acts();
    }

    private Turn runIdle(List<byte[]> rows) {
        TurnAttempt idle = new TurnAttempt(turns, vat, actor, Value.EMPTY, false, null);
        idle.isIdle = true;
        idle.idleRows = rows;
        Turn turn = turns.programs.run(idle);
        idle.decide(false);
        return turn;
    }

    /** A turn that fails with no effect has shown a failure to nobody, unless it fails with that one. */
    private void noteLooks(Turn turn) {
        Outcome.Failure thrown =
                turn.outcome() instanceof Outcome.Failure failure && turn.acts().isEmpty() ? failure : null;
        for (long promise : Objects.requireNonNull(seenFailures)) {
            Entry entry = turns.protocol.clists.edit(vat.id, promise);
            if (entry != null
                    && entry.outcome() instanceof Outcome.Failure seen
                    && (thrown == null
                            || (thrown.type().equals(seen.type())
                                    && thrown.message().equals(seen.message())))) {
                turns.protocol.unseen.see(entry);
            }
        }
    }

    /**
     * Whether the turn is parked, must be held, or must run again. A host's turn reads too much of its kernel to wait, and times only how long
     * things last, which no correction of the time shortens.
     */
    boolean waits(Turn turn, boolean isSavedMessage) {
        boolean isUnchecked = lacksHeap || lacksRows || lacksWeight;
        vat.isTurnDeferred = !isUnchecked && turns.pacing.rationing.defers(vat, turn);
        if (isUnchecked || vat.isTurnDeferred) {
            vat.awaitedHeapBytes = lacksHeap ? heapBytes : 0;
            decide(false);
            return true;
        }
        boolean mayWait = !Names.isHost(object()) && !turn.isParked();
        boolean awaitsTime = mayWait && hasReadTime && turns.timeWaits.startIfInDoubt(vat, turn);
        if (!awaitsTime && !(mayWait && HeldTurn.isNeeded(turn, turns.store.partBytes()))) {
            noteSaved();
            return turn.isParked();
        }
        message = Value.EMPTY;
        if (!awaitsTime || !turns.timeWaits.isOverfull()) {
            vat.awaitedHeapBytes = heapBytes;
            turns.heldTurns.add(
                    new HeldTurn(turns.store, actor, isSavedMessage, turn, this::approve, () -> decide(false)));
        } else {
            decide(false);
        }
        return true;
    }

    /** A held turn takes effect only if its version still runs, and it still breaks no rule. Otherwise it runs again. */
    private boolean approve(Turn held) {
        boolean isStillLawful = (actor.digest.isEmpty() || turns.surroundings.stillRuns(this, actor.digest))
                && breachBy(held) == null
                && !lacksHeap
                && !lacksWeight;
        if (isStillLawful) {
            noteSaved();
        }
        return isStillLawful;
    }

    private void noteSaved() {
        turns.diskWaits.turnEnded(object());
        if (whenSaved != null) {
            whenSaved.run();
        }
        decide(true);
    }

    private static boolean savesStep(Turn turn) {
        for (Act act : turn.acts()) {
            if (act instanceof Act.Await || act instanceof Act.AwaitCut) {
                return true;
            }
        }
        return false;
    }
}
