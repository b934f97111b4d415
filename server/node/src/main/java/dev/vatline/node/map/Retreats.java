package dev.vatline.node.map;

import dev.vatline.node.balance.Shift;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Calls off a move that would leave most of a group's replicas on nodes that {@linkplain FolderDoubts may have wrong folders}. */
record Retreats(MetadataDraft draft, CheckIns roll) {
    /** Empty if the move may be settled. Otherwise the seat that takes it back, or the same seat while there is no way back. */
    Optional<ReplicaSet> of(ReplicaSet seat) {
        List<Integer> doubtful = seat.replicas().stream()
                .filter(node -> roll.isPresent(node) && roll.mayHaveWrongFolder(node))
                .toList();
        boolean isUnsafe = 2 * Math.min(doubtful.size(), seat.leaving().size())
                > seat.replicas().size();
        if (isUnsafe) {
            return Optional.of(wayBack(seat, doubtful, _ -> true));
        }
        return roll.couldHide(seat)
                ? Optional.of(wayBack(
                        seat,
                        seat.replicas().stream().filter(roll::hasNewFolder).toList(),
                        node -> !roll.hasNewFolder(node)))
                : Optional.empty();
    }

    private ReplicaSet wayBack(ReplicaSet seat, List<Integer> doubtful, Predicate<Integer> isBetter) {
        List<Integer> sound = seat.leaving().stream()
                .filter(node -> roll.isPresent(node) && !roll.mayHaveWrongFolder(node))
                .filter(node -> !roll.isExpelled(node, seat.kernel()))
                .filter(isBetter)
                .toList();
        int replicas = seat.replicas().size();
        if (seat.leaving().size() > replicas) {
            return wayBackOfTwoMoves(seat, sound);
        }
        if (seat.leaving().size() == replicas) {
            return 2 * sound.size() > replicas
                    ? new ReplicaSet(
                            seat.kernel(),
                            seat.region(),
                            /* replicas= */ seat.leaving(),
                            /* leaving= */ seat.replicas())
                    : seat;
        }
        // A seat does not say which replicas are new, so each region and zone keeps its count where it can.
        boolean mayChangeRegion =
                seat.kernel() != ClusterMetadata.KEEPERS && draft.layout.placement() == Placement.REGION;
        List<Integer> left = new ArrayList<>(doubtful);
        ReplicaSet back = seat;
        for (int to : sound) {
            Optional<Integer> from = left.stream()
                    .filter(node -> draft.regionOf(node).equals(draft.regionOf(to)))
                    .max(Comparator.comparing(node -> draft.nodes.get(node).sharesZoneWith(draft.nodes.get(to))))
                    .or(() -> mayChangeRegion ? left.stream().findFirst() : Optional.empty());
            if (from.isPresent()) {
                left.removeIf(from.get()::equals);
                back = new Shift(back, from.get(), to).result();
            }
        }
        return back;
    }

    /** A second move has overtaken the first, so the group may go back to any of more nodes than it needs. The earliest come first. */
    private ReplicaSet wayBackOfTwoMoves(ReplicaSet seat, List<Integer> sound) {
        List<Integer> kept = sound.stream().limit(seat.replicas().size()).toList();
        if (kept.size() < seat.replicas().size()) {
            return seat;
        }
        List<Integer> left =
                seat.holders().stream().filter(node -> !kept.contains(node)).toList();
        ReplicaSet back = new ReplicaSet(seat.kernel(), seat.region(), kept, left);
        return draft.layout.placement().fits(back, draft.nodes) ? back : seat;
    }
}
