package dev.vatline.kernel.host;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.order.Entry;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.order.Protocol;
import dev.vatline.kernel.session.Sessions;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Slice;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.kernel.vat.Continuation;
import dev.vatline.kernel.vat.Continuations;
import dev.vatline.kernel.vat.HandOuts;
import dev.vatline.kernel.vat.HeldTurns;
import dev.vatline.kernel.vat.MoveTables;
import dev.vatline.kernel.vat.ObjectStore;
import dev.vatline.kernel.vat.ObjectThrottle;
import dev.vatline.kernel.vat.Parking;
import dev.vatline.kernel.vat.TimeWaits;
import dev.vatline.kernel.vat.Timers;
import dev.vatline.kernel.vat.Turns;
import dev.vatline.kernel.vat.Vat;
import dev.vatline.kernel.vat.VatMeters;
import dev.vatline.kernel.vat.Vats;
import dev.vatline.kernel.vat.Wait;
import dev.vatline.wire.Outcome;
import java.util.Objects;

/** Gives a vat its share of the kernel: a few notices and pieces of mail, in the order that the promises require. */
public record Scheduler(
        Vats vats,
        ObjectStore heap,
        Continuations continuations,
        ObjectThrottle pacing,
        Turns turns,
        HeldTurns heldTurns,
        Parking parking,
        Sessions sessions,
        MoveTables moves,
        Ending ending,
        Errands errands,
        VatMeters meters,
        Protocol protocol) {
    /** Does up to {@code budget} steps of an agenda's task, and returns how many. */
    public int run(long id, int budget, Slice slice) {
        Vat vat = vats.editIfHere(id);
        if (vat == null) {
            return 1;
        }
        Wait wait = startSlice(vat);
        int steps = 0;
        if (wait == Wait.NONE) {
            TimeWaits.sliceStarts(vat);
            do {
                wait = step(vat);
                protocol.router.endStep();
                wait = wait == Wait.NONE ? waitAfterStep(vat) : wait;
            } while (++steps < budget && wait == Wait.NONE && !slice.isOver(steps));
            TimeWaits.sliceEnds(vat);
        }
        endSlice(vat, wait);
        return Math.max(1, steps);
    }

    /** Returns what keeps a vat from its whole slice. No step can bring these waits about. */
    private Wait startSlice(Vat vat) {
        if (moves.isStopped(vat.id)) {
            return Wait.MOVE;
        }
        meters.start(vat);
        if (vat.isEnding || turns.isPaused(vat)) {
            // A turn that was held through a pause would take effect with a time from before it.
            heldTurns.remove(vat.id);
            return vat.isEnding ? Wait.NONE : Wait.PAUSED;
        }
        return turns.isReady(vat) ? Wait.NONE : Wait.PROGRAM;
    }

    private Wait waitAfterStep(Vat vat) {
        if (vat.isShortOfHeap) {
            return Wait.HEAP;
        }
        boolean hasMore = vat.isSession
                || vat.isEnding
                || !(vat.inbox.isEmpty() && vat.notices.isEmpty())
                || heldTurns.has(vat.id)
                || continuations.cutWaits.isSweeping(vat.id);
        return hasMore ? Wait.NONE : Wait.MAIL;
    }

    private void endSlice(Vat vat, Wait wait) {
        vat.isShortOfHeap = false;
        if (wait.pollMillis > 0) {
            pacing.postpone(vat, wait.pollMillis);
        } else if (wait == Wait.ROWS) {
            turns.diskWaits.postpone(vat);
        } else if (wait != Wait.MOVE) {
            vats.endSlice(vat, wait == Wait.NONE);
        }
    }

    public void ring(Alarms.Alarm alarm, Slice slice) {
        switch (alarm.kind()) {
            case NOTICE -> {
                if (Names.kind(alarm.id()) != Names.Kind.OBJECT) {
                    continuations.timers.ring(alarm, lastTimerMillis(alarm.vat()));
                } else if (!moves.isAwaited(alarm.vat()) && vats.isOpen(alarm.vat())) {
                    TimeWaits.coverNextNotice(vats.edit(alarm.vat()));
                    vats.notice(alarm.vat(), alarm.id());
                }
            }
            case LINE -> continuations.timers.ringLine(alarm, lastTimerMillis(alarm.vat()));
            case SESSION -> sessions.expire(alarm.vat(), alarm.detail());
            case PARTING -> sessions.partings.forget(alarm.detail());
            case PLACE -> protocol.forwarding.drain(alarm.id(), slice);
            case VAT -> {
                if (vats.has(alarm.vat())) {
                    Vat vat = vats.edit(alarm.vat());
                    vat.isScheduled = false;
                    vats.wake(vat);
                }
            }
            case REQUEST -> {
                if (!protocol.heapClaims.isWaiting(alarm.detail())) {
                    protocol.hostCallers.ring(alarm);
                } else if (protocol.heapClaims.claimsAgain(alarm.detail())) {
                    protocol.router.release(new RunQueue.Task(RunQueue.Kind.REQUEST, alarm.detail()));
                }
            }
            case SENDER -> pacing.rationing.ring(alarm.vat());
            case WATCHES -> protocol.spareWatches.ring(alarm);
            case CONNECTION -> protocol.connections.ring(alarm);
        }
    }

    /** The deadline up to which a vat's timers may fire. */
    private long lastTimerMillis(long vat) {
        return moves.isAwaited(vat) || !vats.isOpen(vat) ? Timers.NONE : heldTurns.firstDueMillis(vat);
    }

    /** Takes one step, or returns why it cannot. */
    private Wait step(Vat vat) {
        if (protocol.kinSweep.catchUp(vat.id)) {
            return Wait.NONE;
        }
        if (vat.isEnding) {
            return ending.step(vat) ? Wait.NONE : Wait.MAIL;
        }
        if (continuations.cutWaits.isSweeping(vat.id)) {
            continuations.cutWaits.sweep(vat.id);
            return Wait.NONE;
        }
        if (vat.awaitsWeighing) {
            vat.awaitsWeighing = heap.weighSome(vat.id);
            return Wait.NONE;
        }
        if (turns.timeWaits.has(vat.id)) {
            return Wait.TIME;
        }
        if (turns.diskWaits.has(vat.id)) {
            return Wait.ROWS;
        }
        if (turns.heapWaits.holdsUp(vat)) {
            return Wait.HEAP;
        }
        if (heldTurns.has(vat.id)) {
            return parking.finishHeld(vat) ? Wait.NONE : Wait.LARGE_VALUES;
        }
        vat.awaitedHeapBytes = 0;
        if (vat.isSession && sessions.step(vat.id)) {
            return Wait.NONE;
        }
        return vat.isSession && !sessions.mayRead(vat.id) ? Wait.CLIENT : takeNext(vat);
    }

    private Wait takeNext(Vat vat) {
        if (vat.inbox.isEmpty() && vat.notices.head() >= vat.noticesFirst) {
            vat.noticesFirst = vat.notices.tail();
        }
        if (vat.notices.head() < vat.noticesFirst) {
            notice(vat, vats.notices.get(vat.id, vat.notices.head()));
        } else if (!vat.inbox.isEmpty()) {
            read(vat, vats.inboxes.get(vat.id, vat.inbox.head()));
            vat.noticesFirst = vat.notices.tail();
        } else {
            return Wait.MAIL;
        }
        return Wait.NONE;
    }

    private void notice(Vat vat, long name) {
        if (Names.isPromise(name)) {
            settled(vat, name);
            return;
        }
        if (Errands.isErrand(vat, name)) {
            errands.run(vat, name);
            return;
        }
        vats.notices.pop(vat.id, vat.notices);
        if (Names.kind(name) == Names.Kind.OBJECT) {
            catchUp(vat, name);
        } else {
            resume(vat, name, true);
        }
    }

    /** A promise's notice stays at the head until all its waiters have been told, one in each step. */
    private void settled(Vat vat, long promise) {
        Entry entry = protocol.clists.edit(vat.id, promise);
        Outcome outcome = entry == null ? null : entry.outcome();
        if (entry == null || outcome == null) {
            vats.notices.pop(vat.id, vat.notices);
            return;
        }
        long ready = entry.waiters().isEmpty() ? Names.NONE : continuations.tellWaiter(vat.id, entry);
        if (entry.waiters().isEmpty()) {
            vats.notices.pop(vat.id, vat.notices);
        }
        if (vat.isSession) {
            boolean wasLast = entry.waiters().isEmpty();
            // Calls that the session holds for this promise go on before its client learns the object.
            resume(vat, ready, false);
            if (wasLast) {
                sessions.tell(vat.id, promise, outcome, entry.isThroughOthers());
            }
        } else {
            resume(vat, ready, !mayBringCalls(entry, outcome));
        }
    }

    /** Whether calls through a promise may be coming to its holder. Its waiters must not fall behind them. */
    private boolean mayBringCalls(Entry entry, Outcome outcome) {
        return switch (outcome) {
            case Outcome.Reference(long object) -> protocol.exports.mayBeHere(object);
            // One that has broken for this vat alone still brings others' calls.
            case Outcome.Failure failure -> entry.isShared() && Errors.isLoss(failure);
            case Outcome.Data _ -> false;
        };
    }

    private void resume(Vat vat, long id, boolean mayWait) {
        Continuation continuation = continuations.peek(vat.id, id);
        if (continuation == null) {
            // A cancelled join may have left a row.
            continuations.drop(vat.id, id);
            return;
        }
        if (!vat.isSession && HandOuts.owns(continuation)) {
            turns.handOuts.resume(vat.id, id, continuation);
            return;
        }
        if (mayWait && pacing.holdsBack(vat.id, continuation.object, id)) {
            return;
        }
        if (!vat.isSession) {
            parking.resume(vat, id, continuation);
            return;
        }
        continuations.take(vat.id, id);
        if (continuation.isCall) {
            sessions.retry(vat.id, continuation);
        } else {
            sessions.resume(vat.id, continuation);
        }
    }

    /** Lets a paced object take one of the turns that it is behind with, if its debt allows. */
    private void catchUp(Vat vat, long object) {
        long noticesBefore = vat.notices.tail();
        if (parking.drainPaced(vat, object)) {
            if (vat.notices.tail() > noticesBefore) {
                // As below. Its own notice comes after these, so it cannot keep the mail waiting.
                vat.noticesFirst = vat.notices.tail();
            }
            vats.notice(vat.id, object);
            return;
        }
        ObjectThrottle.Pace pace = pacing.review(vat.id, object);
        if (pace == null) {
            parking.wake(vat, object);
            return;
        }
        if (pace.calls.isEmpty() || pace.continuations.head() < pace.continuationsFirst) {
            resume(vat, pacing.continuations.pop(object, pace.continuations), false);
        } else if (!parking.putsOff(vat, pacing.calls.get(object, pace.calls.head()))) {
            Call call = pacing.calls.pop(object, pace.calls);
            deliver(vat, call);
            if (vat.notices.tail() > noticesBefore
                    && !call.steps().first().copies().isEmpty()) {
                // It may have brought a promise's outcome, and the next mail may have come through that promise.
                vat.noticesFirst = vat.notices.tail();
            }
            pace.continuationsFirst = pace.continuations.tail();
        }
        vats.notice(vat.id, object);
    }

    private void read(Vat vat, Mail mail) {
        if (mail instanceof Mail.Delivery(Call call) && parking.putsOff(vat, call)) {
            return;
        }
        if (mail instanceof Mail.Told told
                && turns.heapWaits.putsOff(vat, told.answer().copies())) {
            return;
        }
        if (mail instanceof Mail.Resume(long object) && parking.drain(vat, object)) {
            return;
        }
        long index = vat.inbox.head();
        switch (vats.takeMail(vat)) {
            case Mail.Delivery(Call call) -> {
                if (!pacing.holdsBack(vat.id, call)) {
                    deliver(vat, call);
                }
            }
            case Mail.Told told -> {
                if (vat.isSession && told.isCertain()) {
                    sessions.noteCertain(vat.id, told);
                }
                if (!vat.isSession && told.ticket() == told.promise()) {
                    continuations.expectAnswer(vat.id, told.promise());
                }
                protocol.adoption.tell(vat.id, told.promise(), told.ticket(), told.answer());
            }
            case Mail.Unheld(long object) -> {
                if (protocol.exports.isUnheld(object, index)) {
                    collect(vat, object);
                }
            }
            case Mail.Due(long continuation) -> resume(vat, continuation, true);
            case Mail.NextRequest turn -> protocol.hostCallers.giveTurn(turn);
            case Mail.Resume _ -> {}
            case Mail.NextSender _ -> parking.serveNextSender(vat);
            case Mail.ResumeAll all -> parking.wakeSome(vat, all);
            case Mail.RetryParked retry -> parking.parkedTurns.retrySome(retry);
        }
    }

    private void deliver(Vat vat, Call call) {
        if (protocol.exports.find(call.target()) == null) {
            protocol.replies.reject(call, Errors.noSuchTarget(call.target()));
            return;
        }
        if (vat.isSession) {
            turns.admit(vat, call);
            sessions.deliver(vat.id, call);
        } else {
            parking.deliver(vat, call);
        }
    }

    private void collect(Vat vat, long object) {
        if (Objects.requireNonNull(protocol.exports.find(object)).hasRows() && heap.removeRows(vat.id, object)) {
            protocol.exports.release(object, 0);
            return;
        }
        heap.removeState(vat.id, object);
        protocol.exports.remove(object);
        if (vat.isSession) {
            sessions.collected(vat.id, object);
        }
    }
}
