package dev.vatline.oracle;

import dev.vatline.oracle.Violation.Rule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A vat that has seen a promise's outcome never sees another, whatever is cut or lost. Only if it has let the promise go, and is
 * given it again, may that copy have depended on a lost kernel.
 */
final class Finality {
    private record Holding(String vat, Ref promise) {}

    private final Facts facts;
    private final Consumer<Violation> violations;
    private final Map<Holding, Result> seen = new HashMap<>();

    /** By vat, what each of its objects holds. */
    private final Map<String, Map<Ref, List<Ref>>> held = new HashMap<>();

    private Finality(Facts facts, Consumer<Violation> violations) {
        this.facts = facts;
        this.violations = violations;
    }

    static void check(Facts facts, Consumer<Violation> violations) {
        Finality finality = new Finality(facts, violations);
        for (int step = 0; step < facts.history.size(); step++) {
            for (Event event : facts.history.get(step).events()) {
                finality.apply(new Facts.At<>(event, step, 0));
            }
        }
    }

    private void apply(Facts.At<Event> at) {
        String vat = facts.stepOf(at).vat();
        switch (at.event()) {
            case Event.Holds(Ref holder, List<Ref> refs) ->
                held.computeIfAbsent(vat, _ -> new HashMap<>()).put(holder, refs);
            case Event.Delivered delivered -> receive(at, delivered.arguments());
            case Event.Told(Ref promise, Result result) -> {
                Result before = seen.put(new Holding(vat, promise), result);
                if (before == null) {
                    receive(at, result.refs());
                } else if (!isSame(before, result)) {
                    violations.accept(Violation.of(
                            Rule.RIGHT_RESULT, "{0} saw that {1} is {2}, and later {3}", vat, promise, before, result));
                }
            }
            default -> {}
        }
    }

    private void receive(Facts.At<Event> at, List<Ref> refs) {
        String vat = facts.stepOf(at).vat();
        for (Ref ref : refs) {
            if (facts.mayBeLost(at, ref)
                    && held.getOrDefault(vat, Map.of()).values().stream().noneMatch(each -> each.contains(ref))) {
                seen.remove(new Holding(vat, ref));
            }
        }
    }

    private static boolean isSame(Result one, Result other) {
        return switch (one) {
            case Result.Data data ->
                other instanceof Result.Data later && data.text().equals(later.text());
            case Result.Failure failure ->
                other instanceof Result.Failure later && failure.certainty() == later.certainty();
            case Result.Reference _ -> one.equals(other);
        };
    }
}
