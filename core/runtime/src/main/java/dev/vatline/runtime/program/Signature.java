package dev.vatline.runtime.program;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The parameters that a method, a step or a constructor has in one version.
 *
 * @param code a fingerprint of what it runs, or empty if none was taken
 * @param isLatest whether it is so in the newest version that has the method
 */
public record Signature(List<Parameter> parameters, String code, boolean isLatest) {
    /**
     * One parameter.
     *
     * @param type as in a {@link Schema.Part}
     * @param names what its class and its interface call it, as far as the jar says
     */
    public record Parameter(String type, Set<String> names) {}

    Signature superseded() {
        return new Signature(parameters, "", false);
    }

    boolean hasNames() {
        return parameters.stream().noneMatch(parameter -> parameter.names.isEmpty());
    }

    Set<String> namesAt(int position) {
        return position < parameters.size() ? parameters.get(position).names : Set.of();
    }

    /** Whether a message for the earlier one has enough arguments. Types prove nothing: a small long is read as an int. */
    boolean accepts(Signature earlier) {
        return parameters.stream().skip(earlier.parameters.size()).allMatch(added -> added.type.endsWith("?"));
    }

    /** Whether two parameters could have changed places since the earlier one, for all that their names and types show. */
    boolean mayReorder(Signature earlier) {
        return mayReorder(earlier, position -> Collections.disjoint(namesAt(position), earlier.namesAt(position)));
    }

    /** Whether two of its parameters could change places, for all that their types show. */
    boolean hasLookalikes() {
        return mayReorder(this, _ -> true);
    }

    private boolean mayReorder(Signature earlier, IntPredicate isInDoubt) {
        return earlier.positions()
                .filter(isInDoubt)
                .anyMatch(from -> positions()
                        .filter(isInDoubt)
                        .anyMatch(to -> from != to && fits(earlier, from, to) && fits(earlier, to, from)));
    }

    /** A position that either lacks is no obstacle. */
    private boolean fits(Signature earlier, int from, int to) {
        return from >= earlier.parameters.size()
                || to >= parameters.size()
                || Upgrade.canRead(earlier.parameters.get(from).type, parameters.get(to).type);
    }

    IntStream positions() {
        return IntStream.range(0, parameters.size());
    }

    String show() {
        return parameters.stream()
                .map(parameter -> String.join("/", parameter.names))
                .collect(Collectors.joining(", ", "(", ")"));
    }
}
