package dev.vatline.node.diagnosis;

import dev.vatline.base.Versions;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.charter.Charter;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Seat;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Chooses the kernels that a drain retires. Before cluster version 5, one cannot be retired if it has a vat that an abandoned kernel made. */
public final class SurplusKernels {
    private SurplusKernels() {}

    /** It takes a probe only if a kernel has been abandoned. */
    public static List<Integer> without(String node, Charter charter, Supplier<Probe> probes) {
        ClusterMap map = charter.map();
        Range[] orphans = map.kernels().stream()
                .map(Seat::kernel)
                .filter(map::isAbandoned)
                .map(kernel -> Range.madeBy(Space.VATS, kernel))
                .toArray(Range[]::new);
        Set<Integer> bound = new HashSet<>();
        List<Integer> surplus = charter.kernelsTooManyWithout(node, bound);
        if (orphans.length == 0 || surplus.isEmpty() || charter.clusterVersion() >= Versions.SECOND) {
            return surplus;
        }
        Probe probe = probes.get();
        while (bound.addAll(surplus.stream()
                .filter(kernel -> probe.first(kernel, Query.of(orphans), Fact.class) != null || probe.isSilent(kernel))
                .toList())) {
            surplus = charter.kernelsTooManyWithout(node, bound);
        }
        return surplus;
    }
}
