package dev.vatline.node.map;

import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Says which replicas must move to another region: for a new placement, or because theirs is gone. */
record Crossings(MetadataDraft draft, CheckIns roll, List<String> usableRegions) {
    /** @param regions where it may go, the best first */
    record Crossing(int from, List<String> regions, String reason) {}

    /** @param isSteady whether all its replicas are up, so that one may move only to be better placed */
    Optional<Crossing> next(ReplicaSet seat, boolean isSteady) {
        boolean isKeepers = seat.kernel() == ClusterMetadata.KEEPERS;
        Placement placement = isKeepers ? Placement.SPREAD : draft.layout.placement();
        List<String> emptiestFirst = usableRegions.stream()
                .sorted(Comparator.comparingLong(region -> replicasIn(seat, region)))
                .toList();
        int share = shareOfRegion(draft, seat);
        // A kernel's packets reach a region soonest if that has its whole share, so one that has begun comes first.
        List<String> withRoom = emptiestFirst.stream()
                .filter(region -> replicasIn(seat, region) < share)
                .sorted(Comparator.comparing(region -> !isKeepers && replicasIn(seat, region) == 0))
                .toList();
        for (int node : seat.replicas().reversed()) {
            String region = draft.regionOf(node);
            boolean isGone = !usableRegions.contains(region) && !draft.isActive(node);
            if (isGone && isKeepers) {
                return Optional.of(new Crossing(node, emptiestFirst, "its region is gone"));
            }
            // A kernel that was on its way home can outlive its region. This replica then joins the others.
            if (isGone && placement == Placement.REGION && region.equals(seat.region())) {
                List<String> held = emptiestFirst.reversed().stream()
                        .filter(other -> replicasIn(seat, other) > 0)
                        .toList();
                return Optional.of(new Crossing(node, held, "its region is gone"));
            }
            if (isKeepers && seat.leaving().isEmpty() && hasNoSuccessorNearby(seat, node)) {
                return Optional.of(new Crossing(node, emptiestFirst, "its node is being removed"));
            }
            // A move that waits for a silent node would never end, so it is overtaken.
            if (!isKeepers && (seat.leaving().isEmpty() || !roll.isPresent(node)) && hasNoSuccessorNearby(seat, node)) {
                List<String> free = withRoom.stream()
                        .filter(other -> mayFollowFrom(draft, seat, node, other))
                        .toList();
                if (!free.isEmpty()) {
                    return Optional.of(new Crossing(node, free, "its node is being removed"));
                }
            }
            // A silent replica goes first. It keeps its group unsteady, and its region may never be heard from again.
            boolean mayGoHome = isSteady || isGone || !roll.isPresent(node);
            if (placement == Placement.REGION && mayGoHome && !region.equals(seat.region())) {
                return Optional.of(new Crossing(node, List.of(seat.region()), "the placement is region"));
            }
            if (placement != Placement.REGION && isSteady && replicasIn(seat, region) > share) {
                return Optional.of(new Crossing(node, withRoom, "its replicas belong in different regions"));
            }
        }
        return !isKeepers && isSteady && placement != Placement.REGION ? toPair(seat, withRoom) : Optional.empty();
    }

    /** Of six replicas, one that is alone in another region than the kernel's joins another that is alone. */
    private Optional<Crossing> toPair(ReplicaSet seat, List<String> withRoom) {
        List<String> begun =
                withRoom.stream().filter(region -> replicasIn(seat, region) > 0).toList();
        return seat.replicas().reversed().stream()
                .filter(node -> begun.contains(draft.regionOf(node))
                        && !draft.regionOf(node).equals(seat.region()))
                .findFirst()
                .map(node -> new Crossing(
                        node,
                        begun.stream()
                                .filter(region -> !region.equals(draft.regionOf(node)))
                                .toList(),
                        "its replicas belong in pairs"));
    }

    /** How many of a group's replicas may be in one region, if they are spread. */
    static int shareOfRegion(MetadataDraft draft, ReplicaSet seat) {
        return Placement.shareOfRegion(
                Math.max(draft.layout.replicas(), seat.replicas().size()));
    }

    /**
     * Whether a spread kernel's replica may go to another region. Those in the kernel's own region never leave it. A node that
     * the kernel is leaving holds its region only while the kernel could go back to it.
     */
    static boolean mayFollowFrom(MetadataDraft draft, ReplicaSet seat, int node, String region) {
        return draft.layout.placement() != Placement.REGION
                && !draft.regionOf(node).equals(seat.region())
                && !draft.regionOf(node).equals(region)
                && seat.holders().stream()
                                .filter(holder -> seat.replicas().contains(holder) || draft.isActive(holder))
                                .filter(holder -> draft.regionOf(holder).equals(region))
                                .count()
                        < shareOfRegion(draft, seat);
    }

    /** Whether a node is in a region where a group is to have less than its share. */
    static boolean isInAFreeRegion(MetadataDraft draft, ReplicaSet seat, int node) {
        String region = draft.regionOf(node);
        return seat.replicas().stream()
                        .filter(replica -> draft.regionOf(replica).equals(region))
                        .count()
                < shareOfRegion(draft, seat);
    }

    /** The placement is spread only once every kernel's leader has said that its voters are. */
    void finishSpreading() {
        if (draft.layout.placement() == Placement.SPREADING
                && draft.liveKernels().stream()
                        .allMatch(seat -> seat.leaving().isEmpty() && Placement.SPREAD.fits(seat, draft.nodes))) {
            draft.layout = draft.layout.with(Placement.SPREAD);
        }
    }

    /** Whether a node is being removed, and each running one of its region has a replica already. */
    private boolean hasNoSuccessorNearby(ReplicaSet seat, int node) {
        Member leaver = draft.nodes.get(node);
        return leaver.standing() != Standing.ACTIVE
                && draft.running(roll)
                        .filter(other -> other.region().equals(leaver.region()))
                        .allMatch(other -> seat.replicas().contains(other.id()));
    }

    private long replicasIn(ReplicaSet seat, String region) {
        return seat.replicas().stream()
                .filter(node -> draft.regionOf(node).equals(region))
                .count();
    }
}
