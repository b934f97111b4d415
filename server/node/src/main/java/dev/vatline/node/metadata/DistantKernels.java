package dev.vatline.node.metadata;

import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses where a kernel's entries of the audit log get their second copies. */
final class DistantKernels {
    private DistantKernels() {}

    /** Two, if there are, so that the loss of one node or region leaves one that answers. */
    static List<Integer> of(ClusterMap map, int kernel) {
        ReplicaSet own = map.kernel(map.successorOf(kernel));
        IntFunction<String> region = node -> map.node(node).region();
        IntFunction<String> machine = node -> map.node(node).name();
        List<ReplicaSet> others = map.openKernels().stream()
                .sorted(Comparator.comparingInt(seat -> Math.floorMod(
                        seat.kernel() - own.kernel(), map.kernels().size())))
                .toList();
        List<ReplicaSet> elsewhere = apart(others, own, region);
        List<ReplicaSet> safe = elsewhere.isEmpty() ? apart(others, own, machine) : elsewhere;
        if (safe.isEmpty()) {
            return List.of();
        }
        ReplicaSet first = safe.getFirst();
        Stream<ReplicaSet> second = Stream.of(
                        apart(safe, first, region), apart(safe, first, machine), safe.subList(1, safe.size()))
                .flatMap(List::stream);
        return Stream.concat(Stream.of(first), second.limit(1))
                .map(ReplicaSet::kernel)
                .toList();
    }

    /** The kernels that have no majority in the places of {@code own}'s replicas, and so commit nothing only there. */
    private static List<ReplicaSet> apart(List<ReplicaSet> seats, ReplicaSet own, IntFunction<String> placeOfNode) {
        Set<String> taken = own.replicas().stream().map(placeOfNode::apply).collect(Collectors.toSet());
        return seats.stream()
                .filter(seat -> 2
                                * seat.replicas().stream()
                                        .map(placeOfNode::apply)
                                        .filter(taken::contains)
                                        .count()
                        <= seat.replicas().size())
                .toList();
    }
}
