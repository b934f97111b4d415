package dev.vatline.oracle;

import dev.vatline.oracle.Result.Certainty;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * In a restored history, on which side of the backup each resolver was dropped. A call that waited for its promise has not run if
 * that was before. Otherwise the old cluster may have used the resolver, and run the call.
 */
final class DroppedResolvers {
    private final Facts facts;
    private final Set<Ref> brokenBefore = new HashSet<>();
    private final Set<Ref> openAfter = new HashSet<>();

    DroppedResolvers(Facts facts) {
        this.facts = facts;
        for (Event.Restored restore : facts.restores) {
            for (Facts.At<Event.Told> at : facts.tellings) {
                if (explain(at.event().result()) && facts.stepOf(at).isBetween(Long.MIN_VALUE, restore.millis())) {
                    brokenBefore.add(firstBroken(at.event().promise()));
                }
            }
            facts.history.stream()
                    .filter(step -> step.isBetween(restore.millis(), Long.MAX_VALUE))
                    .flatMap(step -> step.events().stream())
                    .flatMap(event -> heldIn(event).stream())
                    .filter(facts.promisesByResolver::containsKey)
                    .forEach(resolver -> openAfter.add(facts.promisesByResolver.get(resolver)));
        }
    }

    /** Whether the history is a restored one, and this failure comes from a dropped resolver. */
    boolean explain(Result result) {
        return result instanceof Result.Failure failure
                && facts.restores.stream().anyMatch(restore -> restore.cause().equals(failure.cause()));
    }

    /** What a call on this target may say. A history does not always show when a resolver was last held. */
    Set<Certainty> truthsBehind(Ref target) {
        Ref promise = firstBroken(target);
        if (brokenBefore.contains(promise)) {
            return EnumSet.of(Certainty.NOT_RUN);
        }
        return openAfter.contains(promise)
                ? EnumSet.of(Certainty.UNKNOWN)
                : EnumSet.of(Certainty.NOT_RUN, Certainty.UNKNOWN);
    }

    /** Goes back through resolutions, and through the calls that never ran. */
    private Ref firstBroken(Ref start) {
        Ref next = start;
        for (Set<Ref> seen = new HashSet<>(); next.isPromise() && seen.add(next); ) {
            Ref last = facts.follow(next).promises().getLast();
            Event.Sent call = facts.callsByResult.get(last);
            if (call == null || facts.deliveries.containsKey(call.message())) {
                return last;
            }
            next = call.target();
        }
        return next;
    }

    private static List<Ref> heldIn(Event event) {
        return switch (event) {
            case Event.Decides decides -> List.of(decides.resolver());
            case Event.Sent sent -> sent.arguments();
            case Event.Delivered delivered -> delivered.arguments();
            default -> List.of();
        };
    }
}
