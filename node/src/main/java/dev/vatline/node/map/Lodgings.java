package dev.vatline.node.map;

import dev.vatline.node.charter.Placement;
import dev.vatline.node.map.Amender.Objection;
import dev.vatline.platform.wire.ClusterMap.Seat;
import dev.vatline.platform.wire.ClusterMap.Standing;
import dev.vatline.platform.wire.Retiree;
import java.util.List;
import java.util.Optional;

/**
 * Puts an emptied kernel on its heir's nodes. During a merge neither has a whole state, so the loss of the nodes
 * that one is being retired from would otherwise take the heir too.
 */
record Lodgings(CharterDraft draft, CheckIns roll) {
    /** Returns true if the merge may begin. Otherwise this has started the move that must come first. */
    boolean arrange(Retiree retiree) throws Objection {
        Seat seat = draft.kernels().get(retiree.kernel());
        Seat heir = draft.kernels().get(retiree.heir());
        if ((!seat.leaving().isEmpty() && !isStranded(seat, heir))
                || !heir.leaving().isEmpty()) {
            throw new Objection("a replica is moving");
        }
        List<Integer> leaving = seat.holders().stream()
                .filter(node -> !heir.replicas().contains(node))
                .toList();
        if (leaving.isEmpty()) {
            return true;
        }
        if (!Planner.isUp(heir, roll) || !heir.replicas().stream().allMatch(this::isUsable)) {
            throw new Objection("a node of the heir is down or leaving");
        }
        // All at once: a group that is meant to span regions commits nothing once one of them is lost.
        draft.put(new Seat(seat.kernel(), seat.region(), heir.replicas(), leaving));
        return false;
    }

    /** Sends a merging kernel after its heir, if a move that could not wait has parted them. */
    void reunite() {
        for (Retiree retiree : draft.retirees.values()) {
            if (retiree.isMerging() && Planner.isUp(draft.kernels().get(retiree.kernel()), roll)) {
                try {
                    var _ = arrange(retiree);
                } catch (Objection _) {
                    // The next plan tries again.
                }
            }
        }
    }

    /** Where a replica of a merging kernel or of its heir must be rebuilt: on one of these that only the other has. */
    Optional<Integer> partnersNode(Seat seat, List<Integer> usable) {
        return new Retirements(draft, roll)
                .partnerOf(seat.kernel()).stream()
                        .flatMap(partner -> draft.kernels().get(partner).replicas().stream())
                        .filter(node -> usable.contains(node) && !seat.holders().contains(node))
                        .findFirst();
    }

    /** Whether a kernel is in the middle of a merge, on either side. */
    boolean isMerging(int kernel) {
        return new Retirements(draft, roll).partnerOf(kernel).isPresent();
    }

    /** Whether a kernel has been sent to its heir's nodes. */
    boolean isLodger(int kernel) {
        Retiree retiree = draft.retirees.get(kernel);
        return retiree != null && isLodged(retiree);
    }

    /** Whether a kernel is a lodger or has one, so that it must not be moved for balance. */
    boolean isTied(int kernel) {
        return draft.retirees.values().stream()
                .anyMatch(retiree -> (retiree.kernel() == kernel || retiree.heir() == kernel) && isLodged(retiree));
    }

    /** Whether a spread kernel's move waits for a silent node that is being removed, and that its heir does not have. */
    private boolean isStranded(Seat seat, Seat heir) {
        return draft.layout.placement() == Placement.SPREAD
                && seat.replicas().stream()
                        .anyMatch(node -> !roll.isPresent(node)
                                && draft.nodes.get(node).standing() != Standing.ACTIVE
                                && !heir.replicas().contains(node));
    }

    private boolean isLodged(Retiree retiree) {
        return retiree.stage() != Retiree.Stage.RETIRED
                && (retiree.isMerging()
                        || draft.kernels()
                                .get(retiree.heir())
                                .replicas()
                                .containsAll(
                                        draft.kernels().get(retiree.kernel()).replicas()));
    }

    private boolean isUsable(int node) {
        return roll.isPresent(node)
                && draft.nodes.get(node).standing() == Standing.ACTIVE
                && !roll.mayHaveWrongFolder(node);
    }
}
