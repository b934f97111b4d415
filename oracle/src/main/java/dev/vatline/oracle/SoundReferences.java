package dev.vatline.oracle;

import dev.vatline.oracle.Violation.Rule;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Nothing is stranded anew after the last repair. So once a later call has shown that a vat's reference to a surviving object is
 * sound, its next calls must arrive too, unless somebody whose own reference is in doubt may have given it another.
 */
final class SoundReferences {
    private record Holding(String vat, Ref object) {}

    private final Facts facts;

    /** The step of the first call that was sent after the repairs, and arrived. */
    private final Map<Holding, Integer> proofs = new HashMap<>();

    private SoundReferences(Facts facts) {
        this.facts = facts;
    }

    static void check(Facts facts, Consumer<Violation> violations) {
        for (Step step : facts.history) {
            for (Event event : step.events()) {
                if (event instanceof Event.Repaired span && span.untilMillis() == Long.MAX_VALUE) {
                    new SoundReferences(facts).checkAfter(span.fromMillis(), violations);
                }
            }
        }
    }

    private void checkAfter(long repairedMillis, Consumer<Violation> violations) {
        for (Facts.At<Event.Sent> at : facts.sends.values()) {
            if (at.event().target().isObject()
                    && !facts.mayHaveEnded(at.event().target())
                    && !facts.endedVats.contains(facts.stepOf(at).vat())
                    && facts.stepOf(at).isBetween(repairedMillis, Long.MAX_VALUE)
                    && facts.deliveries.containsKey(at.event().message())) {
                proofs.putIfAbsent(holdingOf(at, at.event().target()), at.step());
            }
        }
        // A vat is given a promise's value whether or not it looks.
        Set<Ref> inValues = new HashSet<>();
        facts.resolutions.values().forEach(each -> inValues.addAll(each.result().refs()));
        proofs.keySet().removeIf(holding -> inValues.contains(holding.object));
        for (int before = -1; before != proofs.size(); ) {
            before = proofs.size();
            facts.sends.values().forEach(this::spreadDoubt);
        }
        for (Facts.At<Event.Sent> at : facts.sends.values()) {
            Event.Sent sent = at.event();
            if (isSound(at, sent.target())
                    && !facts.deliveries.containsKey(sent.message())
                    && !facts.throwers.containsKey(sent.message())
                    && !facts.mayBeCut(at)) {
                violations.accept(Violation.of(
                        Rule.EXACTLY_ONCE,
                        "{0} never reached {1}, though an earlier call since the repairs had",
                        sent.message(),
                        sent.target()));
            }
        }
    }

    private void spreadDoubt(Facts.At<Event.Sent> at) {
        String receiver = facts.makers.get(facts.follow(at.event().target()).object());
        Facts.At<Event.Delivered> arrival = facts.deliveries.get(at.event().message());
        for (Ref argument : at.event().arguments()) {
            if (receiver != null && !isSound(at, argument)) {
                Holding holding = new Holding(receiver, argument);
                if (arrival == null || arrival.step() > proofs.getOrDefault(holding, Integer.MAX_VALUE)) {
                    proofs.remove(holding);
                }
            }
        }
    }

    private boolean isSound(Facts.At<?> at, Ref object) {
        return at.step() > proofs.getOrDefault(holdingOf(at, object), Integer.MAX_VALUE);
    }

    private Holding holdingOf(Facts.At<?> at, Ref object) {
        return new Holding(facts.stepOf(at).vat(), object);
    }
}
