package dev.vatline.node.map;

import dev.vatline.node.balance.Shift;
import dev.vatline.platform.wire.ClusterMap.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Calls off a move that would leave most of a group's replicas on nodes that {@linkplain FolderDoubts may have wrong folders}. */
record Retreats(CharterDraft draft, CheckIns roll) {
    /** The seat that takes it back, if it must go back and can. The move must then not be settled. */
    Optional<Seat> of(Seat seat) {
        List<Integer> doubtful = new ArrayList<>(seat.replicas().stream()
                .filter(node -> roll.isPresent(node) && roll.mayHaveWrongFolder(node))
                .toList());
        int replicas = seat.replicas().size();
        if (2 * Math.min(doubtful.size(), seat.leaving().size()) <= replicas
                || seat.leaving().size() > replicas
                || !seat.leaving().stream().allMatch(node -> roll.isPresent(node) && !roll.mayHaveWrongFolder(node))) {
            return Optional.empty();
        }
        if (seat.leaving().size() == replicas) {
            return Optional.of(new Seat(
                    seat.kernel(), seat.region(), /* replicas= */ seat.leaving(), /* leaving= */ seat.replicas()));
        }
        // A seat does not say which replicas are new, so each region just keeps its count.
        Seat back = seat;
        for (int to : seat.leaving()) {
            Optional<Integer> from = doubtful.stream()
                    .filter(node -> regionOf(node).equals(regionOf(to)))
                    .findFirst();
            if (from.isEmpty()) {
                return Optional.empty();
            }
            doubtful.removeIf(from.get()::equals);
            back = new Shift(back, from.get(), to).result();
        }
        return Optional.of(back);
    }

    private String regionOf(int node) {
        return draft.nodes.get(node).region();
    }
}
