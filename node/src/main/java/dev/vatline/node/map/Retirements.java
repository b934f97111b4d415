package dev.vatline.node.map;

import dev.vatline.node.charter.Labels;
import dev.vatline.node.map.Amender.Objection;
import dev.vatline.platform.wire.ClusterMap.Seat;
import dev.vatline.platform.wire.ClusterMap.Standing;
import dev.vatline.platform.wire.Retiree;
import dev.vatline.platform.wire.Retiree.Stage;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The changes to a charter that retire kernels. */
record Retirements(CharterDraft draft, CheckIns roll) {
    /** @param region where their heirs are, or empty for each one's own */
    void start(List<Integer> kernels, String region) throws Objection {
        for (int kernel : new TreeSet<>(kernels)) {
            if (kernel >= draft.kernels().size()) {
                throw new Objection("there is no kernel " + kernel);
            }
            Seat seat = draft.kernels().get(kernel);
            if (draft.retirees.containsKey(kernel)) {
                continue;
            }
            if (seat.isGone()) {
                throw new Objection("kernel %d has been abandoned".formatted(kernel));
            }
            int heir = chooseHeir(seat, region, kernels);
            draft.retirees.put(kernel, Retiree.starting(kernel, heir));
            draft.retirees.replaceAll((_, other) -> other.heir() == kernel && other.stage() == Stage.EMPTYING
                    ? Retiree.starting(other.kernel(), heir)
                    : other);
        }
    }

    void cancel(List<Integer> kernels) throws Objection {
        for (int kernel : kernels) {
            Retiree retiree = draft.retirees.remove(kernel);
            if (retiree != null && retiree.stage() != Stage.EMPTYING) {
                throw new Objection(
                        "it is too late: kernel %d has been given to kernel %d".formatted(kernel, retiree.heir()));
            }
        }
    }

    /** Takes the word of a kernel's leader that it is ready for the next stage. */
    void advance(int kernel, Stage next, boolean hasStranded) throws Objection {
        Retiree retiree = draft.retirees.get(kernel);
        if (retiree == null || retiree.stage() == next || retiree.stage().next() != next) {
            return;
        }
        if (next == Stage.MERGING && !new Lodgings(draft, roll).arrange(retiree)) {
            return;
        }
        if (next == Stage.MERGING && (isAnyMerging() || draft.heirs.stream().anyMatch(heir -> !heir.isRepaired()))) {
            throw new Objection("another kernel is being merged or abandoned");
        }
        // A merge cannot be taken back, and it ends only when every kernel has answered.
        if (next == Stage.MERGING && !draft.liveKernels().stream().allMatch(seat -> Planner.isUp(seat, roll))) {
            throw new Objection("a kernel is down");
        }
        draft.retirees.put(kernel, retiree.at(next, hasStranded));
        if (next == Stage.RETIRED) {
            draft.put(new Seat(kernel, draft.kernels().get(kernel).region(), List.of(), List.of()));
        }
    }

    boolean isAnyMerging() {
        return draft.retirees.values().stream().anyMatch(Retiree::isMerging);
    }

    /** The other kernel of a merge that this one is in the middle of. */
    Optional<Integer> partnerOf(int kernel) {
        return draft.retirees.values().stream()
                .filter(retiree -> retiree.isMerging() && (retiree.kernel() == kernel || retiree.heir() == kernel))
                .map(retiree -> retiree.kernel() == kernel ? retiree.heir() : retiree.kernel())
                .findFirst();
    }

    /** Ends the retirements that lost kernels had a part in. Returns the retired kernels that are lost with them. */
    List<Integer> abandon(Set<Integer> lost) {
        List<Retiree> ended = draft.retirees.values().stream()
                .filter(retiree -> lost.contains(retiree.kernel()) || lost.contains(holder(retiree.heir())))
                .toList();
        ended.forEach(retiree -> draft.retirees.remove(retiree.kernel()));
        return ended.stream()
                .filter(retiree -> retiree.stage() == Stage.RETIRED)
                .map(Retiree::kernel)
                .toList();
    }

    /** How many kernels a region counts as having. A retired one counts until the region has fewer nodes. */
    long countKernels(String region) {
        long nodes = draft.nodes.stream()
                .filter(node -> node.region().equals(region) && node.standing() == Standing.ACTIVE)
                .count();
        long count = staying(region).size();
        for (Retiree retiree : List.copyOf(draft.retirees.values())) {
            if (retiree.isCounted()
                    && draft.kernels().get(retiree.kernel()).region().equals(region)) {
                boolean hasRoom = count < nodes * draft.layout.kernelsPerNode();
                draft.retirees.put(retiree.kernel(), hasRoom ? retiree : retiree.uncounted());
                count += hasRoom ? 1 : 0;
            }
        }
        return count;
    }

    private int chooseHeir(Seat seat, String region, List<Integer> retiring) throws Objection {
        List<Integer> candidates = staying(region.isEmpty() ? seat.region() : region).stream()
                .filter(kernel -> !retiring.contains(kernel))
                .toList();
        List<Integer> running = candidates.stream()
                .filter(kernel -> Planner.isUp(draft.kernels().get(kernel), roll))
                .toList();
        if (running.isEmpty() && !candidates.isEmpty()) {
            throw new Objection("kernel %d cannot be retired while all that could take its place are down: %s"
                    .formatted(seat.kernel(), candidates));
        }
        return running.stream()
                .min(Comparator.comparingLong(kernel -> draft.retirees.values().stream()
                        .filter(retiree -> holder(retiree.heir()) == kernel)
                        .count()))
                .orElseThrow(() -> new Objection(
                        region.isEmpty()
                                ? "no kernel would be left in %s, so its vats must go to another region: name that with --into"
                                        .formatted(seat.region())
                                : "the region %s has no kernel that stays".formatted(Labels.printable(region))));
    }

    private List<Integer> staying(String region) {
        return draft.liveKernels().stream()
                .filter(seat -> seat.region().equals(region) && !draft.retirees.containsKey(seat.kernel()))
                .map(Seat::kernel)
                .toList();
    }

    /** The kernel itself, or the last heir of one that has been retired. */
    private int holder(int kernel) {
        Retiree retiree = draft.retirees.get(kernel);
        return retiree != null && retiree.stage() == Stage.RETIRED ? holder(retiree.heir()) : kernel;
    }
}
