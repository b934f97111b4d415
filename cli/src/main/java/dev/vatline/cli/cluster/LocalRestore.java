package dev.vatline.cli.cluster;

import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.Folders;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.node.backup.Manifest;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Zones;
import dev.vatline.platform.wire.ClusterMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sets the local cluster up anew, in the shape of the one that a backup was taken from. */
public final class LocalRestore {
    private LocalRestore() {}

    /** Gives each configuration file to {@code fill}, which fills that data folder. */
    public static void found(Manifest manifest, Consumer<Path> fill) throws IOException {
        ClusterPlan plan = planOf(manifest.metadata());
        plan.check();
        Path folder = Folders.lastingCluster();
        try (var _ = new ClusterLock()) {
            if (LocalCluster.existsIn(folder)) {
                try (LocalCluster old = LocalCluster.open(folder)) {
                    if (old.isRunning()) {
                        throw new IllegalStateException(
                                "the local cluster is running; stop it with 'vatline cluster down'");
                    }
                }
                System.err.println("The stopped cluster's data is now in " + UpCommand.moveAside(folder) + ".");
            }
            LocalCluster.prepareForRestore(plan, folder, manifest.origin()).forEach(fill);
        }
    }

    /**
     * Local regions are all of one size, so each is as large as the largest was, or as its replicas need. A region with no
     * kernels is kept only for replicas that are spread.
     */
    static ClusterPlan planOf(ClusterMetadata metadata) {
        ClusterMap map = metadata.map();
        Map<String, Long> sizes = map.nodes().stream()
                .filter(node -> node.standing() != ClusterMap.Standing.REMOVED)
                .collect(Collectors.groupingBy(ClusterMap.Member::region, LinkedHashMap::new, Collectors.counting()));
        int replicas = metadata.layout().replicas();
        List<String> all = Stream.concat(map.regions().stream(), sizes.keySet().stream())
                .distinct()
                .toList();
        int spreadRegions = Math.min(replicas, Placement.SPREAD_REGIONS);
        boolean isSpread = metadata.layout().placement() != Placement.REGION && all.size() >= spreadRegions;
        List<String> regions =
                isSpread ? all.subList(0, Math.max(spreadRegions, map.regions().size())) : map.regions();
        long size = Math.max(Collections.max(sizes.values()), isSpread ? Placement.shareOfRegion(replicas) : replicas);
        long zones = map.members().stream()
                .map(ClusterMap.Member::zone)
                .filter(zone -> !zone.isEmpty())
                .distinct()
                .count();
        return ClusterPlan.of(Math.toIntExact(size * regions.size()))
                .regions(regions)
                .zones(map.hasZones() ? Math.clamp(zones, 1, Zones.MOST_LETTERED) : 0)
                .replicas(replicas)
                .spread(isSpread)
                .kernelsPerNode(metadata.layout().kernelsPerNode());
    }
}
