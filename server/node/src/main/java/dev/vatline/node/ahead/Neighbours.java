package dev.vatline.node.ahead;

import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.PeerRouter;
import dev.vatline.platform.wire.ClusterMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The kernels that a leader may send to early. Each is led in this region, and has its followers where this one has. */
final class Neighbours {
    private final Self self;
    private final PeerRouter peers;
    private final Fates fates;
    private final Map<Integer, Set<String>> regionsByKernel = new HashMap<>();
    private long mapVersion;

    Neighbours(Self self, PeerRouter peers, Fates fates) {
        this.self = self;
        this.peers = peers;
        this.fates = fates;
    }

    boolean has(int kernel) {
        ClusterMap map = self.map();
        if (map.version() != mapVersion) {
            mapVersion = map.version();
            regionsByKernel.clear();
        }
        return kernel >= 0
                && kernel < map.kernels().size()
                && peers.runsAhead()
                && fates.isInThisRegion(map, peers.routes().leaderOf(kernel))
                && regionsOf(map, kernel).equals(regionsOf(map, fates.kernel));
    }

    boolean isLossFrequent() {
        return peers.isLossFrequent();
    }

    private Set<String> regionsOf(ClusterMap map, int kernel) {
        return regionsByKernel.computeIfAbsent(
                kernel,
                _ -> map.kernel(kernel).replicas().stream()
                        .map(node -> map.node(node).region())
                        .collect(Collectors.toSet()));
    }
}
