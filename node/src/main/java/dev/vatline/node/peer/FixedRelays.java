package dev.vatline.node.peer;

import dev.vatline.node.charter.Self;
import dev.vatline.platform.wire.ClusterMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rival of funnels: every packet enters another region by one of a few fixed nodes, which its sender's number chooses. */
final class FixedRelays {
    static final boolean IS_CHOSEN = Boolean.getBoolean("vatline.relays");

    private final Self self;
    private final Map<String, Integer> byRegion = new HashMap<>();
    private long version = -1;

    FixedRelays(Self self) {
        this.self = self;
    }

    /** The node that a packet for {@code node} goes to first. */
    int firstStop(int node) {
        ClusterMap map = self.map();
        if (version != self.charter().version()) {
            version = self.charter().version();
            byRegion.clear();
        }
        String region = map.node(node).region();
        return region.equals(map.node(self.id()).region()) ? node : byRegion.computeIfAbsent(region, this::choose);
    }

    /** A region's relays are its last nodes, as many as the square root of its size. */
    private int choose(String region) {
        List<ClusterMap.Member> nodes = self.map().nodes().stream()
                .filter(member -> member.region().equals(region) && member.standing() == ClusterMap.Standing.ACTIVE)
                .toList();
        return nodes.reversed()
                .get(self.id() % (int) Math.ceil(Math.sqrt(nodes.size())))
                .id();
    }
}
