package dev.vatline.kernel.vat;

import dev.vatline.kernel.order.Actor;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the promises that a turn rejects as it makes them, which is how {@code Promise.failed} gets a name. The turn has read
 * them as settled, and no step waits for them. So they must be settled before anything is sent or saved with them.
 */
final class BornFailed {
    private BornFailed() {}

    /** Their failures, by promise. Nobody else can have had a resolver of these, so no other outcome can come first. */
    static Map<Long, Outcome.Failure> among(Actor actor, List<Act> acts) {
        Map<Long, Outcome.Failure> found = null;
        for (int i = 1; i < acts.size() && !actor.isClient(); i++) {
            if (acts.get(i - 1) instanceof Act.MakePromise made
                    && acts.get(i) instanceof Act.Resolve(long resolver, Outcome.Failure failure)
                    && resolver == made.resolver()) {
                found = found == null ? new LinkedHashMap<>() : found;
                found.put(made.promise(), failure);
            }
        }
        return found == null ? Map.of() : found;
    }
}
