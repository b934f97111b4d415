package dev.vatline.node.metadata;

import dev.vatline.base.Versions;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Who should lead each spread kernel while its own leader is away. Each has one deputy in another region, and the deputies of a
 * region's kernels are dealt evenly over the other regions' loops. Every node works that out from the map alone, so a failover needs
 * no word from the keepers. See journal/design/dealing-out-leaders.md.
 */
public final class Succession {
    private static final int EVERY_LOOP = -1;

    /** A node or one of its loops, as the heir of one region's kernels. Its own are counted under its own region. */
    private record Share(String region, int node, int loop) {}

    private final ClusterMap map;
    private final int loops;
    private final Map<Share, Integer> leads = new HashMap<>();
    private final Map<Integer, List<Integer>> lines = new HashMap<>();

    /** There is none at version 5, since candidates must agree on who gives way. */
    public Succession(ClusterMetadata metadata) {
        map = metadata.map();
        loops = metadata.layout().kernelsPerNode();
        if (metadata.clusterVersion() >= Versions.V6) {
            List<ReplicaSet> seats = map.liveKernels();
            seats.forEach(seat -> count(seat, seat.replicas().getFirst()));
            seats.forEach(this::deal);
        }
    }

    /** The replicas in its leader's region, that one first, and then its deputy. It is empty unless the group is a spread kernel. */
    public List<Integer> of(int group) {
        return lines.getOrDefault(group, List.of());
    }

    private void deal(ReplicaSet seat) {
        List<Integer> line = new ArrayList<>();
        List<Integer> distant = new ArrayList<>();
        seat.replicas().forEach(node -> (map.regionOf(node).equals(homeOf(seat)) ? line : distant).add(node));
        if (distant.isEmpty()) {
            return;
        }
        int loop = ClusterMetadata.loopOf(seat.kernel(), loops);
        // Ties go to the first or second by the kernel's number, so that one kernel's move changes few others'
        // deputies.
        int deputy = Collections.min(
                distant,
                Comparator.comparingInt((Integer node) -> leadsWithout(homeOf(seat), node, loop))
                        .thenComparingInt(node -> leadsWithout(homeOf(seat), node, EVERY_LOOP))
                        .thenComparingInt(node -> distant.indexOf(node) ^ (seat.kernel() % 2)));
        count(seat, deputy);
        line.add(deputy);
        lines.put(seat.kernel(), List.copyOf(line));
    }

    private void count(ReplicaSet seat, int node) {
        leads.merge(new Share(homeOf(seat), node, ClusterMetadata.loopOf(seat.kernel(), loops)), 1, Integer::sum);
        leads.merge(new Share(homeOf(seat), node, EVERY_LOOP), 1, Integer::sum);
    }

    private int leadsWithout(String lostRegion, int node, int loop) {
        return leads.getOrDefault(new Share(map.regionOf(node), node, loop), 0)
                + leads.getOrDefault(new Share(lostRegion, node, loop), 0);
    }

    private String homeOf(ReplicaSet seat) {
        return map.regionOf(seat.replicas().getFirst());
    }
}
