package dev.vatline.node.metadata;

import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Where a kernel's followers live. Its leader is always meant to be in the kernel's own region. */
public enum Placement {
    /** Beside the leader. A commit is quick, and the kernel is lost with its region. */
    REGION,
    /** A third in each of three regions. A commit costs a round trip to the nearest, and a region can be lost. */
    SPREAD,
    /** On the way from the first to the second, and so no safer than the first. No cluster is founded like this. */
    SPREADING;

    /** Those that an operator can ask for. */
    public static final List<Placement> CHOICES = List.of(REGION, SPREAD);

    /** How many regions a spread group needs to outlive one. */
    public static final int SPREAD_REGIONS = 3;

    /** What it survives and costs, with several replicas. */
    public String terms() {
        return switch (this) {
            case REGION ->
                "a kernel survives the loss of a node, but is lost with its region, and a commit costs one sync nearby";
            case SPREAD -> "a kernel survives the loss of a whole region, but a commit costs a trip to another region";
            case SPREADING ->
                "replicas are moving to other regions, and until all have, a kernel may be lost with its region";
        };
    }

    /** Whether a kernel's replicas are where this placement has them, or will have them. */
    public boolean fits(ReplicaSet seat, List<Member> nodes) {
        List<String> regions =
                seat.replicas().stream().map(node -> nodes.get(node).region()).toList();
        int most = shareOfRegion(regions.size());
        return this == REGION
                ? Set.copyOf(regions).size() == 1
                : regions.stream().allMatch(region -> Collections.frequency(regions, region) <= most);
    }

    /** How many of so many replicas may be in one region, if they are spread. */
    public static int shareOfRegion(int replicas) {
        return Math.ceilDiv(replicas, SPREAD_REGIONS);
    }

    /** As operators write it. */
    public String text() {
        return name().toLowerCase(Locale.ROOT);
    }
}
