package dev.vatline.node.map;

import dev.vatline.node.peer.Progress;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Which nodes may run on an empty or old folder, as when a volume is not mounted. The real one would hide whatever was moved
 * there before it is put back. It shows only in the kernels that a node already holds.
 */
final class FolderDoubts {
    /** @param missing those that it has not shown to be there */
    private record Holdings(List<Integer> kernels, List<Integer> missing, BitSet filled) {}

    private final IntPredicate hasBegun;
    private final Map<Integer, Holdings> byNode = new HashMap<>();

    /** Each node is in doubt until it has checked in. */
    FolderDoubts(ClusterMap map, IntPredicate hasBegun) {
        this.hasBegun = hasBegun;
        map.nodes().forEach(node -> compare(node.id(), map, List.of(), new BitSet()));
    }

    /**
     * Takes a check-in. A kernel's only replica must be serving, and one of several must not be empty. A keeper that has lost its
     * own folder may hear only later that the former had begun.
     */
    void compare(int node, ClusterMap map, List<Progress> led, BitSet filled) {
        Set<Integer> sound = led.stream()
                .filter(report -> report.kind() == Progress.Kind.COMMITTED)
                .map(Progress::kernel)
                .collect(Collectors.toSet());
        List<ReplicaSet> held = map.kernels().stream()
                .filter(seat -> seat.replicas().contains(node) && seat.leaving().isEmpty())
                .toList();
        List<Integer> missing = held.stream()
                .filter(seat -> seat.replicas().size() == 1
                        ? !sound.contains(seat.kernel())
                        : !filled.get(seat.kernel()) && hasBegun.test(seat.kernel()))
                .map(ReplicaSet::kernel)
                .toList();
        byNode.put(node, new Holdings(held.stream().map(ReplicaSet::kernel).toList(), missing, filled));
    }

    /** Whether a node has nothing of a kernel that has begun. */
    boolean isEmptied(int node, int kernel) {
        Holdings holdings = byNode.get(node);
        return holdings != null && !holdings.filled.get(kernel) && hasBegun.test(kernel);
    }

    boolean isInDoubt(int node, IntPredicate hasLostHistory) {
        Holdings holdings = byNode.get(node);
        return holdings != null
                && (holdings.missing.stream().anyMatch(hasBegun::test)
                        || holdings.kernels.stream().anyMatch(hasLostHistory::test));
    }
}
