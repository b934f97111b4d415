package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.order.Entry.Attention;
import dev.vatline.wire.Outcome;
import java.util.function.Supplier;

/**
 * Makes sure that a result's failure reaches either its maker or the operator. To pass a result on or call it counts as
 * a look, since its failure then goes with it.
 *
 * <p>Ann keeps the result of a deposit, which fails. Her entry holds on to its count, so the place stays, and the undone
 * call with it. If she looks, the count goes back and both are dropped. If she lets it go first, {@link Frame.Unseen}
 * goes ahead of the count, and the call is listed.
 */
public record UnseenResults(Handles handles, Supplier<FailureList> failures) {
    private static final String PERHAPS_SEEN = " (its caller ended, and may have seen this)";

    /** Notes that a promise which was made with a resolver is the result of a step or a request. */
    public void markResult(Entry entry) {
        if (entry.attention == Attention.UNUSED) {
            entry.attention = Attention.OWED;
        }
    }

    /** Notes that the holder has used the promise, or has seen its outcome. */
    public void see(Entry entry) {
        if (entry.isUnseenFailure() && entry.handle.weight > 0) {
            handles.drop(entry.handle);
        }
        entry.attention = Attention.NONE;
    }

    /** Notes that the holder will never look. */
    public void letGo(Entry entry, boolean mayRetry) {
        if (entry.attention == Attention.OWED && entry.handle.weight > 0) {
            handles.emit(entry.handle, Handles.Order.LAZY, new Frame.Unseen(entry.handle.name, mayRetry, Via.NONE));
        } else if (entry.attention == Attention.OWED && entry.outcome instanceof Outcome.Failure failure) {
            failures.get().add(failure);
        }
        see(entry);
    }

    /**
     * Notes that a client has ended without saying whether it looked. It may have acted on a failure that it could have
     * been told, so that is listed with a warning, and without its call.
     */
    public void holderEnded(Entry entry, boolean mayRetry) {
        if (entry.attention == Attention.OWED && entry.outcome instanceof Outcome.Failure failure) {
            failures.get().add(perhapsSeen(failure));
            see(entry);
        } else {
            letGo(entry, mayRetry && entry.isUnresolved());
        }
    }

    static Outcome.Failure perhapsSeen(Outcome.Failure failure) {
        return new Outcome.Failure(
                failure.certainty(), failure.type(), failure.message(), failure.origin() + PERHAPS_SEEN);
    }

    /** Notes that an entry is about to settle, and returns whether it must keep its count. */
    boolean staysUnseen(Entry entry, Outcome outcome) {
        // What waits in a client's session is an idempotency key, which shows the failure to nobody.
        boolean stays = entry.attention == Attention.OWED
                && outcome instanceof Outcome.Failure
                && (entry.waiters().isEmpty() || entry.kept > 0);
        entry.attention = stays ? Attention.OWED : Attention.NONE;
        return stays;
    }

    /**
     * Acts on the frame at a resolved place.
     *
     * @param via the frame's, with this place. Any promise in it but the maker's own has had other holders.
     */
    void follow(Frame.Unseen unseen, Place place, long[] via) {
        Handle next = place.forwarder;
        if (place.value instanceof Outcome.Failure failure) {
            if (!(unseen.mayRetry() && Via.count(via) == 1 && failures.get().addUndoneCall(unseen.target()))) {
                failures.get().add(failure);
            }
        } else if (next != null && Names.isPromise(next.name)) {
            handles.emit(next, Handles.Order.LAZY, new Frame.Unseen(next.name, unseen.mayRetry(), via));
        }
    }
}
