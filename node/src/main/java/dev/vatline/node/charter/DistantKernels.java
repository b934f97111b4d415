package dev.vatline.node.charter;

import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Seat;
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
        Seat own = map.kernel(map.successorOf(kernel));
        IntFunction<String> region = node -> map.node(node).region();
        IntFunction<String> machine = node -> map.node(node).name();
        List<Seat> others = map.openKernels().stream()
                .sorted(Comparator.comparingInt(seat -> Math.floorMod(
                        seat.kernel() - own.kernel(), map.kernels().size())))
                .toList();
        List<Seat> elsewhere = apart(others, own, region);
        List<Seat> safe = elsewhere.isEmpty() ? apart(others, own, machine) : elsewhere;
        if (safe.isEmpty()) {
            return List.of();
        }
        Seat first = safe.getFirst();
        Stream<Seat> second = Stream.of(
                        apart(safe, first, region), apart(safe, first, machine), safe.subList(1, safe.size()))
                .flatMap(List::stream);
        return Stream.concat(Stream.of(first), second.limit(1))
                .map(Seat::kernel)
                .toList();
    }

    /** The kernels that have no majority in the places of {@code own}'s replicas, and so commit nothing only there. */
    private static List<Seat> apart(List<Seat> seats, Seat own, IntFunction<String> placeOfNode) {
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
