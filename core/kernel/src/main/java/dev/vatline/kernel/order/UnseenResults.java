package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.Via;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.order.Entry.Attention;
import dev.vatline.wire.Outcome;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that a result's failure reaches either its maker or the operator. To pass a result on or call it counts as
 * a look, since its failure then goes with it.
 *
 * <p>Ann keeps the result of a deposit, which fails. The undone call is kept under the result's place, and would go with
 * it. So she sends {@link Frame.Unseen} ahead of her count. If she had let the result go already, that lists the call.
 * Otherwise the call stays hidden, the place retires, and she later sends a {@link Frame.Verdict} to the address that came
 * with the failure. The two frames need no order: a verdict that comes first leaves the other nothing to keep.
 */
public record UnseenResults(Links links, Handles handles, Supplier<FailureList> failures) {
    private static final String PERHAPS_SEEN = " (its caller ended, and may have seen this)";

    /** Notes that a promise which was made with a resolver is the result of a step or a request. */
    public void markResult(Entry entry) {
        if (entry.attention == Attention.UNUSED) {
            entry.attention = Attention.OWED;
        }
    }

    /** Notes that the holder has used the promise, or has seen its outcome. */
    public void see(Entry entry) {
        decide(entry, null);
    }

    /** Notes that the holder will never look. */
    public void letGo(long holder, Entry entry, boolean mayRetry) {
        if (entry.attention == Attention.OWED && entry.handle.weight > 0) {
            tell(
                    entry.handle,
                    mayRetry ? Frame.Look.NEVER : Frame.Look.PERHAPS,
                    failures.get().ownerFor(holder));
        } else if (entry.attention == Attention.OWED && entry.outcome instanceof Outcome.Failure failure) {
            if (mayRetry && entry.via.length > 0) {
                decide(entry, failure);
            } else {
                failures.get().add(holder, failure, 1);
            }
        }
        see(entry);
    }

    private void decide(Entry entry, Outcome.@Nullable Failure unseen) {
        if (entry.isUnseenFailure() && entry.handle.weight > 0) {
            // Up to format 3, such an entry kept its count.
            handles.drop(entry.handle);
        } else if (entry.isUnseenFailure() && entry.via.length > 0) {
            links.post(Names.maker(entry.via[1]), Fence.NONE, false).fill(new Frame.Verdict(entry.via[0], unseen));
            entry.via = Via.NONE;
        }
        entry.attention = Attention.NONE;
    }

    private void tell(Handle result, Frame.Look look, long owner) {
        handles.emit(result, Handles.Order.LAZY, new Frame.Unseen(result.name, look, Via.NONE, 1, owner));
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
            letGo(Names.NONE, entry, mayRetry && entry.isUnresolved());
        }
    }

    static Outcome.Failure perhapsSeen(Outcome.Failure failure) {
        return new Outcome.Failure(
                failure.certainty(), failure.type(), failure.message(), failure.origin() + PERHAPS_SEEN);
    }

    /** Notes that an entry is about to settle, and to give up its count. */
    void beforeSettling(Entry entry, Outcome outcome, long[] via) {
        // What waits in a client's session is an idempotency key, which shows the failure to nobody.
        boolean stays = entry.attention == Attention.OWED
                && outcome instanceof Outcome.Failure
                && (entry.waiters().isEmpty() || entry.kept > 0);
        entry.attention = stays ? Attention.OWED : Attention.NONE;
        if (stays && via.length > 0) {
            tell(entry.handle, Frame.Look.NOT_YET, Names.NONE);
        }
    }

    void hear(Frame.Verdict verdict) {
        if (verdict.unseen() == null) {
            failures.get().dropUndoneCall(verdict.place(), true);
        } else if (!failures.get().addUndoneCall(verdict.place())) {
            failures.get().add(verdict.unseen());
        }
    }

    /**
     * Acts on the frame at a resolved place.
     *
     * @param via the frame's, with this place. Any promise in it but the maker's own has had other holders.
     */
    void follow(Frame.Unseen unseen, Place place, long[] via) {
        Handle next = place.forwarder;
        if (place.value instanceof Outcome.Failure failure) {
            if (unseen.look() == Frame.Look.NOT_YET) {
                failures.get().keepUndoneCall(unseen.target());
                return;
            }
            boolean hasCall = unseen.look() == Frame.Look.NEVER
                    && Via.count(via) == 1
                    && failures.get().addUndoneCall(unseen.target());
            long others = unseen.times() - (hasCall ? 1 : 0);
            if (others > 0) {
                failures.get().add(unseen.owner(), failure, others);
            }
        } else if (next != null && Names.isPromise(next.name)) {
            handles.emit(
                    next,
                    Handles.Order.LAZY,
                    new Frame.Unseen(next.name, unseen.look(), via, unseen.times(), unseen.owner()));
        }
    }
}
