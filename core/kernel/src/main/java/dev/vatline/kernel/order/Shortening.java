package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Moves a holder from a promise to its value, so that it takes the direct path without overtaking anything. */
public record Shortening(
        Exports exports,
        Handles handles,
        CLists clists,
        Transit transit,
        Mailboxes mailboxes,
        UnseenResults unseen,
        Pruning pruning) {
    /** Tells a vat of every promise that it holds and that a call to one of its objects has come through. */
    public void settleVia(long vat, Call call) {
        long[] via = call.via();
        for (int i = 0; i < via.length; i++) {
            Entry entry = Names.isPromise(via[i]) ? clists.peek(vat, via[i]) : null;
            if (entry != null && entry.isUnresolved()) {
                settle(
                        vat,
                        via[i],
                        new Outcome.Reference(call.target()),
                        Arrays.copyOfRange(via, i, via.length),
                        false);
            }
        }
    }

    /** Whether a step still waits for one of the promises that a call has come through. */
    public boolean hasWaitersVia(long vat, Call call) {
        for (long name : call.via()) {
            Entry entry = Names.isPromise(name) ? clists.peek(vat, name) : null;
            if (entry != null && !entry.isUnresolved() && !entry.waiters().isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /**
     * Settles a promise that a client has made and resolved in one request. The client treats it and the object as one
     * reference from then on, so its next request must not find them apart.
     */
    public void settleOwn(long session, long promise, long object) {
        settle(session, promise, new Outcome.Reference(object), Via.NONE, false);
    }

    /** Tells a vat at once that it has been given room. */
    public void settleRoom(long vat, long promise) {
        settle(vat, promise, Outcome.Data.NOTHING, Via.NONE, false);
    }

    /** Settles a promise that a turn rejects as it makes it, without waiting for the answer of its place. */
    public void failOwn(long vat, long promise, Outcome.Failure failure) {
        settle(vat, promise, failure, Via.NONE, false);
    }

    /**
     * Settles an entry, and returns false if it had settled already. The outcome's references must be in the c-list.
     *
     * @param isAnswer whether the news is the answer to the entry's own watch
     */
    boolean settle(long holder, long promise, Outcome outcome, long[] told, boolean isAnswer) {
        Entry entry = clists.use(holder, promise);
        if (entry.outcome != null) {
            return false;
        }
        entry.isPinned &= outcome instanceof Outcome.Failure failure && Errors.isLoss(failure);
        unseen.beforeSettling(entry, outcome, told);
        long[] via = isAnswer && outcome instanceof Outcome.Failure && entry.attention != Entry.Attention.OWED
                ? Via.NONE
                : told;
        entry.lastFrame = leaveOldPath(holder, entry, outcome, isAnswer);
        // If a waiter is parked, calls on the promise must be told apart from others to its object, to follow that
        // waiter.
        boolean leadsHere = !entry.waiters().isEmpty()
                && outcome instanceof Outcome.Reference(long target)
                && exports.mayBeHere(target);
        entry.via = (entry.isShared || leadsHere) && !Via.contains(via, promise)
                ? Via.join(Via.of(promise, entry.handle.home), via)
                : via;
        pruning.prune(holder, entry);
        clists.markSettled(holder, entry, outcome);
        if (entry.cut != null && outcome instanceof Outcome.Reference(long object)) {
            clists.use(holder, object).breakWith(entry.cut);
        }
        if (entry.kept > 0 || !entry.waiters().isEmpty()) {
            mailboxes.notice(holder, promise);
        }
        return true;
    }

    /**
     * Gives up an unresolved entry's count and watch. If calls may still be on the old path, splices the value's handle
     * behind them first.
     *
     * @param outcome null if the holder lets the promise go unresolved
     * @return the sequence number of its last frame to the promise's home, or zero
     */
    long leaveOldPath(long holder, Entry entry, @Nullable Outcome outcome, boolean isAnswer) {
        if (entry.ticket != entry.handle.name && entry.origin != Homes.NOWHERE) {
            handles.forgetAt(entry.origin, entry.ticket);
        } else if (entry.ticket != entry.handle.name) {
            transit.forget(entry.ticket);
        }
        if (entry.handle.weight == 0) {
            return 0;
        }
        Frame.Reach reach = entry.calls > 0 ? Frame.Reach.SEAM : Frame.Reach.WATCH;
        if (outcome instanceof Outcome.Reference(long object) && needsSplice(entry, isAnswer)) {
            boolean canCount = knowsPredecessors(entry, isAnswer);
            reach = canCount ? Frame.Reach.SPLICE : Frame.Reach.MARKER;
            Frame splice = new Frame.Splice(object, entry.ticket, canCount ? entry.calls : Frame.Splice.UNTIL_CLOSED);
            Entry direct = clists.use(holder, object);
            clists.kin.beforeSplice(holder, direct);
            Handle value = direct.handle;
            handles.steer(value);
            long position = handles.emit(value, Handles.Order.FENCED, splice);
            // The entry lingers until this passes. If it went, a new copy would not know of the calls on the old path.
            entry.noteDirectCall(value, position);
        }
        boolean isWatchOver = (isAnswer || entry.isUnwatched()) && reach == Frame.Reach.WATCH;
        return Position.sequence(
                isWatchOver ? handles.drop(entry.handle) : handles.close(entry.handle, entry.ticket, reach));
    }

    private static boolean needsSplice(Entry entry, boolean isAnswer) {
        return entry.calls > 0 || !knowsPredecessors(entry, isAnswer);
    }

    /** Whether each call that the holder must follow is its own, is ahead of one of its own, or is in its value's fence. */
    private static boolean knowsPredecessors(Entry entry, boolean isAnswer) {
        Inheritance others = entry.inheritance;
        return others == null || entry.calls > others.ownCalls() || (others.isAheadOfWatch() && isAnswer);
    }
}
