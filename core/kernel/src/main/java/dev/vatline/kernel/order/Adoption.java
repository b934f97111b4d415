package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.turn.Errors;
import dev.vatline.wire.Outcome;
import java.util.ArrayList;
import java.util.List;

/** Merges references that have arrived into a c-list, which has one entry for each name however often it comes. */
public record Adoption(
        int self,
        Handles handles,
        CLists clists,
        Transit transit,
        Shortening shortening,
        Loops loops,
        SpareWatches spareWatches) {
    /** Adopts copies. Each leaves again at the end of the step, unless the holder has mentioned it by then. */
    public void adopt(long holder, List<Copy> arrived) {
        if (arrived.isEmpty()) {
            return;
        }
        List<Copy> copies = transit.deliver(arrived);
        for (Copy copy : copies) {
            if (copy instanceof Copy.OfObject object) {
                clists.adopt(holder, object);
            } else if (copy instanceof Copy.OfPromise promise) {
                adopt(holder, promise);
            }
        }
        // Values can mention each other, so all their entries must exist before any settles.
        List<Copy.Settled> settled = new ArrayList<>();
        for (Copy copy : copies) {
            if (copy instanceof Copy.Settled promise) {
                settled.add(promise);
                if (clists.peek(holder, promise.name()) == null) {
                    Entry entry = clists.add(holder, new Handle(promise.name(), self, Fence.NONE, 0));
                    entry.isShared = Via.contains(promise.via(), promise.name());
                } else if (promise.outcome() instanceof Outcome.Failure failure && Errors.isLoss(failure)) {
                    strand(holder, promise.name());
                }
            }
        }
        settled.removeIf(
                promise -> !shortening.settle(holder, promise.name(), promise.outcome(), promise.via(), false));
        if (!settled.isEmpty()) {
            loops.look(holder, settled.stream().mapToLong(Copy::name).toArray());
        }
    }

    /** Tells a holder the answer to its own watch, unless it has let the promise go or has heard already. */
    public void tell(long holder, long promise, long ticket, Answer answer) {
        if (!awaits(holder, promise, ticket)) {
            transit.discard(answer.copies());
            return;
        }
        adopt(holder, answer.copies());
        if (shortening.settle(holder, promise, answer.outcome(), answer.isSole() ? Via.NONE : answer.via(), true)
                && !answer.copies().isEmpty()) {
            loops.look(holder, new long[] {promise});
        }
    }

    boolean awaits(long holder, long promise, long ticket) {
        Entry entry = clists.peek(holder, promise);
        return entry != null && entry.isUnresolved() && entry.ticket == ticket;
    }

    /** Drops the answer that a place {@link #awaits}. Its count keeps the same answer at the promise's home. */
    void unwatch(long place, long promise, Answer answer) {
        Entry entry = clists.use(place, promise);
        transit.forget(entry.ticket);
        entry.ticket = Names.NONE;
        transit.discard(answer.copies());
    }

    /**
     * For a promise that arrives broken by a loss, though the holder knows its object. The holder's calls would have to
     * follow the giver's, which may be lost, so its reference is stranded.
     */
    private void strand(long holder, long promise) {
        Entry entry = clists.use(holder, promise);
        if (entry.outcome instanceof Outcome.Reference(long object)
                && !Names.isPromise(holder)
                && !Names.isSystemVat(holder)) {
            entry.breakWith(Errors.stranded());
            clists.use(holder, object).breakWith(Errors.stranded());
        }
    }

    private void adopt(long holder, Copy.OfPromise copy) {
        Handle arrived = handles.open(Handle.of(copy));
        Entry entry = clists.edit(holder, copy.name());
        if (entry == null) {
            entry = clists.add(holder, arrived);
            entry.ticket = copy.ticket();
            entry.inherit(holder, copy.past(), true);
            transit.own(copy.ticket(), holder, copy.name());
            spareWatches.note(holder, entry);
        } else if (entry.outcome != null) {
            Entry late = new Entry(arrived);
            late.ticket = copy.ticket();
            if (entry.inherit(holder, copy.past(), false)) {
                late.inherit(holder, copy.past(), false);
            }
            entry.lastFrame = shortening.leaveOldPath(holder, late, entry.outcome, false);
            entry.handle.home = arrived.home;
        } else {
            if (entry.inherit(holder, copy.past(), false)) {
                handles.follow(entry.handle, arrived.fence());
            }
            handles.close(arrived, copy.ticket(), Frame.Reach.WATCH);
        }
        entry.isShared = true;
    }
}
