package dev.vatline.node.map;

import dev.vatline.node.balance.Measurements;
import dev.vatline.node.map.Amender.Objection;
import dev.vatline.node.metadata.Labels;
import dev.vatline.platform.wire.Alias;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import dev.vatline.platform.wire.Replaced;
import dev.vatline.platform.wire.Retiree;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The changes to the metadata that retire kernels, and open them again. */
record Retirements(MetadataDraft draft, CheckIns roll) {
    /** Kernels count as equally busy within this share of a core. */
    private static final double LOAD_STEP = 0.05;

    /** @param region where their heirs are, or empty for each one's own */
    void start(List<Integer> kernels, String region, Measurements loads) throws Objection {
        for (int kernel : new TreeSet<>(kernels)) {
            if (kernel >= draft.kernels().size()) {
                throw new Objection("there is no kernel " + kernel);
            }
            ReplicaSet seat = draft.kernels().get(kernel);
            if (draft.replaced.get(kernel) instanceof Retiree earlier
                    && !region.isEmpty()
                    && !region.equals(regionOf(earlier.heir()))) {
                put(earlier.withHeir(chooseHeir(seat, region, kernels, loads)));
            }
            if (draft.replaced.containsKey(kernel)) {
                continue;
            }
            if (seat.isGone()) {
                throw new Objection("kernel %d has been abandoned".formatted(kernel));
            }
            int heir = chooseHeir(seat, region, kernels, loads);
            put(Retiree.starting(kernel, heir));
            retirees().stream().filter(other -> other.heir() == kernel).forEach(other -> put(other.withHeir(heir)));
        }
    }

    void cancel(List<Integer> kernels) throws Objection {
        for (int kernel : kernels) {
            if (draft.replaced.remove(kernel) instanceof Alias alias) {
                throw new Objection(
                        "an earlier release merged kernel %d into kernel %d".formatted(kernel, alias.heir()));
            }
        }
    }

    /** Takes the word of a kernel's leader that its vats have left. */
    void close(int kernel) {
        if (draft.replaced.get(kernel) instanceof Retiree retiree) {
            put(retiree.closed());
        }
    }

    boolean isClosed(int kernel) {
        return draft.replaced.get(kernel) instanceof Retiree retiree && retiree.isClosed();
    }

    /** The region that a closed kernel has yet to follow its heir to. */
    Optional<String> destinationOf(ReplicaSet seat) {
        return draft.replaced.get(seat.kernel()) instanceof Retiree retiree && retiree.isClosed()
                ? Optional.of(regionOf(retiree.heir())).filter(region -> !region.equals(seat.region()))
                : Optional.empty();
    }

    /** Makes a closed kernel belong to another region. */
    void arrive(ReplicaSet seat, String region) {
        if (draft.replaced.get(seat.kernel()) instanceof Retiree retiree) {
            put(retiree.movedFrom(seat.region()));
            draft.put(new ReplicaSet(seat.kernel(), region, seat.replicas(), seat.leaving()));
        }
    }

    /** Opens a kernel again for a region that needs one more: its own, or one that came from a region which has shrunk since. */
    Optional<ReplicaSet> reopenIn(String region) {
        Optional<ReplicaSet> chosen = retirees().stream()
                .filter(retiree -> retiree.isCounted()
                        ? retiree.isClosed() && regionWhenOpen(retiree).equals(region)
                        : regionWhenOpen(retiree).equals(region)
                                || regionOf(retiree.kernel()).equals(region))
                .min(Comparator.comparing(Retiree::isCounted)
                        .thenComparing(retiree -> !regionWhenOpen(retiree).equals(region)))
                .map(retiree -> draft.kernels().get(retiree.kernel()))
                .map(seat -> new ReplicaSet(seat.kernel(), region, seat.replicas(), seat.leaving()));
        chosen.ifPresent(seat -> {
            draft.replaced.remove(seat.kernel());
            draft.put(seat);
        });
        return chosen;
    }

    /** Reopens the kernels whose heirs are lost. Returns the aliases of lost kernels, which are lost with them. */
    List<Integer> abandon(Set<Integer> lost) {
        List<Replaced> ended = draft.replaced.values().stream()
                .filter(entry -> lost.contains(entry.kernel()) || lost.contains(meaningOf(entry.heir())))
                .toList();
        ended.forEach(entry -> draft.replaced.remove(entry.kernel()));
        return ended.stream()
                .filter(Alias.class::isInstance)
                .map(Replaced::kernel)
                .toList();
    }

    /** How many kernels a region counts as having. A retired one counts until the region has fewer nodes. */
    long countKernels(String region) {
        long nodes = draft.nodes.stream()
                .filter(node -> node.region().equals(region) && node.standing() == Standing.ACTIVE)
                .count();
        long count = staying(region).size();
        for (Replaced entry : List.copyOf(draft.replaced.values())) {
            if (entry.isCounted() && regionWhenOpen(entry).equals(region)) {
                boolean hasRoom = count < nodes * draft.layout.kernelsPerNode();
                put(hasRoom ? entry : entry.uncounted());
                count += hasRoom ? 1 : 0;
            }
        }
        return count;
    }

    /** The idlest, counting the work that earlier retirements are still to bring it. */
    private int chooseHeir(ReplicaSet seat, String region, List<Integer> retiring, Measurements loads)
            throws Objection {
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
                .min(Comparator.<Integer>comparingInt(
                                kernel -> (int) (Stream.concat(Stream.of(kernel), leavingTo(kernel))
                                                .mapToDouble(loads::demand)
                                                .sum()
                                        / LOAD_STEP))
                        .thenComparingLong(kernel -> leavingTo(kernel).count()))
                .orElseThrow(() -> new Objection(
                        region.isEmpty()
                                ? "no kernel would be left in %s, so its vats must go to another region: name that with --into"
                                        .formatted(seat.region())
                                : "the region %s has no kernel that stays".formatted(Labels.printable(region))));
    }

    private Stream<Integer> leavingTo(int heir) {
        return retirees().stream().filter(retiree -> retiree.heir() == heir).map(Retiree::kernel);
    }

    private List<Integer> staying(String region) {
        return draft.liveKernels().stream()
                .filter(seat -> seat.region().equals(region) && !draft.replaced.containsKey(seat.kernel()))
                .map(ReplicaSet::kernel)
                .toList();
    }

    private List<Retiree> retirees() {
        return draft.replaced.values().stream()
                .filter(Retiree.class::isInstance)
                .map(Retiree.class::cast)
                .toList();
    }

    private void put(Replaced entry) {
        draft.replaced.put(entry.kernel(), entry);
    }

    private String regionOf(int kernel) {
        return draft.kernels().get(kernel).region();
    }

    private String regionWhenOpen(Replaced entry) {
        String region = regionOf(entry.kernel());
        return entry instanceof Retiree retiree ? retiree.formerRegionOr(region) : region;
    }

    private int meaningOf(int kernel) {
        return draft.replaced.get(kernel) instanceof Alias alias ? meaningOf(alias.heir()) : kernel;
    }
}
