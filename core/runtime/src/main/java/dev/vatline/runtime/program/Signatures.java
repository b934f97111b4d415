package dev.vatline.runtime.program;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Every list of parameters that a program's methods have had. A message holds its arguments by position, so only these
 * names show that two of one type have changed places. A removed method stays, since its parked steps run if it returns.
 *
 * @param byMethod by the class's saved name and the method's, as in {@code app.Ledger.settle}. A constructor is {@code new}.
 * @param vouched the methods for which a deployer has said that their parameters kept their places
 */
public record Signatures(Map<String, List<Signature>> byMethod, Set<String> vouched) {
    public static final Signatures NONE = new Signatures(Map.of(), Set.of());

    /** For each method whose saved arguments could reach other parameters in the next version: why. */
    Map<String, String> problems(Signatures next) {
        return judge(next, (earlier, signature) -> moved(earlier, signature).or(() -> unproven(earlier, signature)));
    }

    /**
     * Why one stored version cannot take over from another. Each was checked against all before it, unless a release
     * stored it that did not compare names.
     */
    public Map<String, String> movedBetween(Signatures running, Signatures next) {
        Map<String, String> problems = running.judge(next, Signatures::moved);
        problems.keySet().removeAll(vouched);
        return problems;
    }

    /** This, once the next version has been stored. */
    Signatures followedBy(Signatures next, Vouches vouches) {
        Map<String, List<Signature>> all = new TreeMap<>(byMethod);
        Set<String> allVouched = new TreeSet<>(vouched);
        allVouched.addAll(next.vouched);
        next.byMethod.forEach((method, latest) -> {
            all.put(
                    method,
                    Stream.concat(replaced(method, latest).map(Signature::superseded), latest.stream())
                            .toList());
            if (vouches.has(Vouches.Claim.PARAMETERS, method)) {
                allVouched.add(method);
            }
        });
        return new Signatures(all, allVouched);
    }

    private Map<String, String> judge(Signatures next, BiFunction<List<Signature>, Signature, Optional<String>> rule) {
        Map<String, String> problems = new TreeMap<>();
        next.byMethod.forEach((method, latest) -> latest.stream()
                .filter(signature -> !isUnchanged(method, signature))
                .flatMap(signature ->
                        rule
                                .apply(
                                        replaced(method, latest)
                                                .filter(signature::accepts)
                                                .toList(),
                                        signature)
                                .stream())
                .findFirst()
                .ifPresent(problem -> problems.put(method, method + problem)));
        return problems;
    }

    private boolean isUnchanged(String method, Signature signature) {
        return of(method)
                .anyMatch(known -> known.isLatest()
                        && known.parameters().equals(signature.parameters())
                        && (signature.hasNames() || !signature.hasLookalikes() || runsTheSame(known, signature)));
    }

    /** A method's signatures whose messages none of the latest is known to be for. */
    private Stream<Signature> replaced(String method, List<Signature> latest) {
        return of(method)
                .filter(known -> known.hasNames()
                        ? latest.stream()
                                .noneMatch(signature -> signature.parameters().equals(known.parameters()))
                        : known.isLatest());
    }

    private Stream<Signature> of(String method) {
        return byMethod.getOrDefault(method, List.of()).stream();
    }

    private static Optional<String> moved(List<Signature> earlier, Signature next) {
        return earlier.stream()
                .filter(before -> next.positions()
                        .anyMatch(to -> before.positions()
                                .anyMatch(from -> from != to
                                        && !Collections.disjoint(before.namesAt(from), newNamesAt(to, earlier, next)))))
                .findFirst()
                .map(before -> " took " + before.show() + " and would take " + next.show()
                        + ", so saved calls and steps would give their arguments to other parameters");
    }

    private static Set<String> newNamesAt(int position, List<Signature> earlier, Signature next) {
        Set<String> names = new TreeSet<>(next.namesAt(position));
        earlier.stream().filter(Signature::isLatest).forEach(latest -> names.removeAll(latest.namesAt(position)));
        return names;
    }

    private static Optional<String> unproven(List<Signature> earlier, Signature next) {
        return earlier.stream()
                .filter(before -> before.isLatest() && next.mayReorder(before) && !runsTheSame(before, next))
                .findFirst()
                .map(before -> before.hasNames() && next.hasNames()
                        ? " took " + before.show() + " and would take " + next.show()
                                + ", and its code has changed, so they may have changed places"
                        : " has changed, and " + (next.hasNames() ? "the previous" : "this")
                                + " jar has no names that would show whether its parameters changed places"
                                + " (javac keeps them with -parameters or -g)");
    }

    private static boolean runsTheSame(Signature before, Signature next) {
        return !next.code().isEmpty() && next.code().equals(before.code());
    }
}
