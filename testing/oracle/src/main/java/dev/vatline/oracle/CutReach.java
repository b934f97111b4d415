package dev.vatline.oracle;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Which references a cut can have broken: those on which it may have refused a send, and what they lead to. */
final class CutReach {
    private final Facts facts;

    /** For each such reference, the step in which each vat's first send on it may have been refused. */
    private final Map<Ref, Map<String, Integer>> refusals = new HashMap<>();

    CutReach(Facts facts) {
        this.facts = facts;
        for (Facts.At<Event.Sent> at : facts.sends.values()) {
            if (!facts.deliveries.containsKey(at.event().message()) && facts.mayBeCut(at)) {
                wayOf(at.event().target())
                        .forEach(ref -> refusals.computeIfAbsent(ref, _ -> new HashMap<>())
                                .putIfAbsent(facts.stepOf(at).vat(), at.step()));
            }
        }
    }

    /** Whether an argument may have been broken for its sender, by the time of the send. */
    boolean breaksArgument(Facts.At<Event.Sent> sent, Ref argument) {
        String vat = facts.stepOf(sent).vat();
        return wayOf(argument)
                .map(ref -> refusals.getOrDefault(ref, Map.of()))
                .anyMatch(steps -> steps.getOrDefault(vat, Integer.MAX_VALUE) <= sent.step());
    }

    /** Whether it may be broken for anyone. A history does not show which holder of a promise has passed its value on. */
    boolean breaks(Ref ref) {
        return wayOf(ref).anyMatch(refusals::containsKey);
    }

    /** Whether a promise leads to such a reference, or to the result of a call that was sent on one. */
    boolean fails(Ref promise) {
        Set<Ref> seen = new HashSet<>();
        for (Ref next = promise; seen.add(next); ) {
            if (breaks(next)) {
                return true;
            }
            Facts.Chain chain = facts.follow(next);
            Event.Sent call = chain.end() == null
                    ? facts.callsByResult.get(chain.promises().getLast())
                    : null;
            if (call == null) {
                return false;
            }
            next = call.target();
        }
        return false;
    }

    private Stream<Ref> wayOf(Ref ref) {
        Facts.Chain chain = facts.follow(ref);
        return Stream.concat(chain.promises().stream(), Stream.ofNullable(chain.object()));
    }
}
