package dev.vatline.simulator.random;

import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.simulator.World;
import java.util.List;
import java.util.stream.Collectors;

/** Checks, without the planner's code, that a cluster at rest has each group in as many zones as its regions allow. */
final class ZoneCheck {
    private ZoneCheck() {}

    static void demand(World world, ClusterMap map, List<ReplicaSet> seats) {
        for (ReplicaSet seat : seats) {
            seat.replicas().stream()
                    .map(map::node)
                    .collect(Collectors.groupingBy(Member::region))
                    .forEach((region, holders) -> {
                        List<Member> all = map.members().stream()
                                .filter(node -> node.region().equals(region))
                                .toList();
                        if (countZones(holders) < Math.min(holders.size(), countZones(all))) {
                            throw world.failure(seat + " could be in more zones of " + all);
                        }
                    });
        }
    }

    private static long countZones(List<Member> nodes) {
        return nodes.stream().map(Member::zone).distinct().count();
    }
}
