package dev.vatline.node.map;

import dev.vatline.base.Versions;
import dev.vatline.node.map.Amender.Objection;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.List;
import java.util.stream.Stream;

/** The amendments that change how many replicas a group has. Each group then changes its members through its own log. */
record ReplicaCounts(MetadataDraft draft, CheckIns roll) {
    /** Every group gets its new replicas in this one change, so that a cluster with too few nodes is refused and left as it was. */
    void raise(MetadataChange.Replicate wanted) throws Objection {
        requireVersion();
        Placement placement = wanted.placement().orElse(draft.layout.placement());
        if (wanted.replicas() == draft.layout.replicas()) {
            if (placement != draft.layout.placement()) {
                throw new Objection("the cluster has that many replicas already: use `vatline placement` to move them");
            }
            return;
        }
        if (!Layout.COUNTS.contains(wanted.replicas()) || wanted.replicas() < draft.layout.replicas()) {
            throw new Objection("the count of replicas can only rise, to 3 or 6");
        }
        if (draft.layout.replicas() > 1 && (placement != draft.layout.placement() || !areAllPlaced())) {
            throw new Objection("the replicas must be in place first: use `vatline placement`, and let it finish");
        }
        if (!Placement.CHOICES.contains(placement)) {
            throw new Objection("the placement must be region or spread");
        }
        requireEveryFolder();
        draft.layout = draft.layout.withReplicas(wanted.replicas()).with(placement);
        for (ReplicaSet seat : draft.liveSeats()) {
            if (!seat.leaving().isEmpty()) {
                throw new Objection(
                        "%s is moving. Repeat this once it has arrived".formatted(ClusterMetadata.show(seat.kernel())));
            }
        }
        Planner.fill(draft, roll);
        for (ReplicaSet seat : draft.liveSeats().reversed()) {
            if (seat.replicas().size() < wanted.replicas()) {
                throw new Objection("too few nodes with room can take the replicas of %s. %s"
                        .formatted(
                                ClusterMetadata.show(seat.kernel()),
                                placement == Placement.REGION
                                        ? "The placement region needs %d in %s: add nodes there, or use --placement spread if there are three regions"
                                                .formatted(wanted.replicas(), seat.region())
                                        : wanted.replicas() == 3
                                                ? "The placement spread needs nodes in three regions"
                                                : "The placement spread needs 2 nodes in each of three regions"));
            }
        }
    }

    /** The nodes leave as in any move, so they keep their files until the group's log has dropped them. */
    void expel(MetadataChange.Expel expulsion, ClusterMetadata metadata) throws Objection {
        requireVersion();
        ReplicaSet seat = metadata.seat(expulsion.group());
        if (seat == null || seat.isGone()) {
            throw new Objection("there is no kernel " + expulsion.group());
        }
        for (String name : expulsion.nodes()) {
            Amender.requireMember(metadata, name);
        }
        List<Integer> staying = seat.replicas().stream()
                .filter(node -> !expulsion.nodes().contains(metadata.map().nameOf(node)))
                .toList();
        if (2 * staying.size() <= seat.replicas().size()) {
            throw new Objection("%s must keep most of its replicas".formatted(ClusterMetadata.show(seat.kernel())));
        }
        List<Integer> leaving = Stream.concat(seat.leaving().stream(), seat.replicas().stream())
                .filter(node -> !staying.contains(node))
                .toList();
        draft.put(new ReplicaSet(seat.kernel(), seat.region(), staying, leaving));
    }

    private boolean areAllPlaced() {
        Placement placement = draft.layout.placement();
        return placement != Placement.SPREADING
                && draft.liveKernels().stream().allMatch(seat -> placement.fits(seat, draft.nodes));
    }

    /** A lone replica's folder may be old. Only the other nodes can show that to a lone keeper, and they stop once it has peers. */
    private void requireEveryFolder() throws Objection {
        for (Member node : draft.nodes) {
            if (node.standing() != Standing.REMOVED
                    && (node.standing() == Standing.DRAINING
                            || !roll.isPresent(node.id())
                            || roll.hasNewFolder(node.id())
                            || roll.mayHaveWrongFolder(node.id()))) {
                throw new Objection(
                        "every node must be running on its own folder and serving its kernels, and the map has not heard that of %s. Repeat this once `vatline status` shows nothing wrong"
                                .formatted(node.name()));
            }
        }
    }

    private void requireVersion() throws Objection {
        if (draft.clusterVersion < Versions.V6) {
            throw new Objection("this needs cluster version 6: see `vatline cluster-version`");
        }
    }
}
