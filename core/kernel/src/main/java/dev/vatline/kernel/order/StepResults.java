package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Reply;
import dev.vatline.kernel.frame.Watcher;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a loop of calls and steps from pinning places without end. A call returns a step's result, and the step returns a
 * call's result: each round is two more forwarders. As with tail calls, the last place then waits for the final value.
 */
public record StepResults(int self, Exports exports, Places places, CLists clists) {
    /** How many rounds have led to a step's result. If its vat has moved away from it, the resolver's entry says. */
    public int tailCalls(long vat, long resolver) {
        Place place = undecided(resolver);
        if (place != null) {
            return place.tailCalls;
        }
        Entry entry = clists.peek(vat, resolver);
        return entry == null ? 0 : entry.tailCalls;
    }

    /** Whether a call whose result the step returns should answer in the step's place. */
    public boolean isDeep(long resolver) {
        Place place = undecided(resolver);
        return place != null && (place.tailCalls > Relay.PINNED_TAIL_CALLS || soleWaitingPlace(place) != null);
    }

    /** Uses a {@linkplain #isDeep deep} result's resolver up, and returns the reply that the call must carry. */
    public Reply handOver(long resolver) {
        long promise = exports.takePromise(resolver);
        Place place = Objects.requireNonNull(places.edit(promise));
        Watcher earlier = soleWaitingPlace(place);
        if (earlier == null) {
            places.awaitAnswer(promise);
            return Reply.to(Watcher.of(self, promise, promise));
        }
        places.watchers.pop(place.watchers);
        places.removeIfUnwanted(promise);
        return Reply.to(earlier);
    }

    private @Nullable Place undecided(long resolver) {
        long promise = exports.promiseOf(resolver);
        Place place = promise == Names.NONE ? null : places.peek(promise);
        return place == null || place.isResolved() ? null : place;
    }

    /** The watcher of an earlier place that waits for the final value, if that is all that keeps this one. */
    private @Nullable Watcher soleWaitingPlace(Place place) {
        Watcher sole = place.count <= 0 && place.held.isEmpty() ? places.watchers.sole(place.watchers) : null;
        return sole != null && Names.isPromise(sole.holder()) && sole.via().length == 0 ? sole : null;
    }
}
