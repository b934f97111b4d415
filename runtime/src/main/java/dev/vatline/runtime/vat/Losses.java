package dev.vatline.runtime.vat;

import dev.vatline.values.Unknown;
import dev.vatline.values.ValueException;
import dev.vatline.values.Values;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Counts the unknown components in what a turn overwrites, less those in what it saves. Any that are left would be lost. */
final class Losses {
    private final Map<Unknown, Integer> counts = new LinkedHashMap<>();
    private final Map<Unknown, String> places = new HashMap<>();

    Consumer<Unknown> overwrittenIn(String place) {
        return component -> {
            counts.merge(component, 1, Integer::sum);
            places.put(component, place);
        };
    }

    void saved(Unknown component) {
        counts.computeIfPresent(component, (_, count) -> count == 1 ? null : count - 1);
    }

    boolean isEmpty() {
        return counts.isEmpty();
    }

    /** Parks the turn if any is left. */
    void requireNone(TurnScope scope) {
        scope.kept().followed().forEach(this::saved);
        if (!isEmpty()) {
            throw scope.unfit(describe());
        }
    }

    private ValueException describe() {
        Unknown first = counts.keySet().iterator().next();
        return new ValueException(
                ValueException.Kind.WOULD_LOSE_DATA,
                "the turn would drop " + Values.quote(first.name()) + " from " + places.get(first)
                        + ". Another version saved it, and this one does not know it");
    }
}
