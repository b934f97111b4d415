package dev.vatline.audit.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Counts each claim's cases, and keeps its violations. Any thread can use it. */
public final class Verdict {
    private final Map<Claim, Integer> cases = new EnumMap<>(Claim.class);
    private final Map<Claim, List<String>> violations = new EnumMap<>(Claim.class);
    private final Map<Claim, Set<Object>> ids = new EnumMap<>(Claim.class);

    public synchronized void check(Claim claim, boolean holds, Supplier<String> evidence) {
        saw(claim);
        if (!holds) {
            violations.computeIfAbsent(claim, _ -> new ArrayList<>()).add(evidence.get());
        }
    }

    public synchronized void saw(Claim claim) {
        cases.merge(claim, 1, Integer::sum);
    }

    /** Checks that no earlier case of the same source had this id. */
    synchronized void checkUnique(Claim source, Object id) {
        check(
                Claim.UNIQUE_IDS,
                ids.computeIfAbsent(source, _ -> new HashSet<>()).add(id),
                () -> id + " came twice");
    }

    public synchronized Set<Claim> violated() {
        return Set.copyOf(violations.keySet());
    }

    synchronized int cases(Claim claim) {
        return cases.getOrDefault(claim, 0);
    }

    public synchronized List<String> evidence(Claim claim) {
        return List.copyOf(violations.getOrDefault(claim, List.of()));
    }
}
