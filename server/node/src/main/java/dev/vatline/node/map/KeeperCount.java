package dev.vatline.node.map;

import dev.vatline.base.Versions;
import dev.vatline.log.raft.Members;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * How many replicas the map should have. Every restarted kernel waits for the map, and it is only one group, so it has six even
 * where kernels have three. That takes places for all six, or it would outlive less than three do.
 */
record KeeperCount(MetadataDraft draft, CheckIns roll) {
    int wanted() {
        boolean mayHaveMore = draft.layout.replicas() > 1 && draft.clusterVersion >= Versions.V6;
        return mayHaveMore && havePlacesForSix(active()) ? Members.FIXED_VOTES : draft.layout.replicas();
    }

    /** Whether six of these nodes could be chosen with at most two in any region or, if there is only one, in any zone. */
    boolean havePlacesForSix(List<Integer> nodes) {
        boolean isOneRegion = active().stream().map(draft::regionOf).distinct().count() == 1;
        Function<Member, String> place =
                node -> !isOneRegion ? node.region() : node.zone().isEmpty() ? node.name() : node.zone();
        return nodes.stream()
                        .map(draft.nodes::get)
                        .collect(Collectors.groupingBy(place, Collectors.counting()))
                        .values()
                        .stream()
                        .mapToLong(count -> Math.min(count, Placement.shareOfRegion(Members.FIXED_VOTES)))
                        .sum()
                >= Members.FIXED_VOTES;
    }

    /** Keeps those that are running and staying, in as many regions and zones as they allow. */
    ReplicaSet shrunk(ReplicaSet keepers, int count) {
        List<Integer> kept = new ArrayList<>();
        Comparator<Member> bestFirst = Comparator.comparing((Member node) -> !draft.isActive(node.id()))
                .thenComparing(node -> !roll.isPresent(node.id()) || roll.hasNewFolder(node.id()))
                .thenComparing(node -> kept.stream().map(draft::regionOf).anyMatch(node.region()::equals))
                .thenComparing(node -> kept.stream().map(draft.nodes::get).anyMatch(node::sharesZoneWith));
        while (kept.size() < count) {
            kept.add(keepers.replicas().stream()
                    .filter(node -> !kept.contains(node))
                    .map(draft.nodes::get)
                    .min(bestFirst)
                    .orElseThrow()
                    .id());
        }
        List<Integer> leaving =
                keepers.holders().stream().filter(node -> !kept.contains(node)).toList();
        return new ReplicaSet(keepers.kernel(), keepers.region(), kept, leaving);
    }

    private List<Integer> active() {
        return draft.nodes.stream().map(Member::id).filter(draft::isActive).toList();
    }
}
