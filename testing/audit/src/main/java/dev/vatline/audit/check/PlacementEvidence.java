package dev.vatline.audit.check;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;

/** The nodes that should be at work, and each kernel's replicas by the status. */
public record PlacementEvidence(List<String> living, List<List<String>> replicas) implements Evidence {
    /** Each kernel is on three of the living nodes, and each of those has a share. */
    public boolean isRight() {
        return replicas.stream()
                        .allMatch(
                                nodes -> nodes.size() == 3 && Set.copyOf(nodes).size() == 3)
                && replicas.stream().flatMap(List::stream).collect(toSet()).equals(Set.copyOf(living));
    }

    @Override
    public void judge(Verdict verdict) {
        verdict.check(Claim.MEMBERSHIP, isRight(), this::toString);
    }
}
