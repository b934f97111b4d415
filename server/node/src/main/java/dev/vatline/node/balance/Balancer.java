package dev.vatline.node.balance;

import dev.vatline.node.balance.LoadTable.Slot;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Zones;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Takes work off loops that are well above their region's mean. A shift must leave every loop that gains by it well below
 * where the relieved one was, even allowing for how much their measurements vary. So at steady load the shifts come to an end, and where all are overloaded there are none.
 * A copy is made only for a loop that is short of time: one that is behind, half busy, or on a slow node.
 *
 * <p>A loop's heaviest replica stays unless its node is slow. It would be as heavy anywhere, and moving it costs the most.
 */
public final class Balancer {
    /** A loop that gains must stay below this much of the one that is relieved. */
    static final double MARGIN = 0.9;

    /** A loop that is less busy than this has slack. Sockets and syncs come on top of the figure. */
    private static final double LEAST_LOAD_FOR_A_COPY = 0.5;

    /** A follower takes little of a busy loop, so it is copied only from one with this much of the mean. */
    private static final double HOT = 1.5;

    /** A loop that this would make busier takes a copy only from one that is behind, or it would be the next to stall. */
    private static final double BUSY = 0.7;

    /** A copy slows both its ends and blurs their figures, so a region has only one under way for each so many nodes. */
    private static final int NODES_PER_COPY = 10;

    /** With the load that it would leave on the loop that gains, and on the one that is relieved, and how far off those may be. */
    private record Option(Shift shift, double peak, double left, double doubt) {}

    /** Passing the lead copies nothing, so it is tried first. */
    private static final Comparator<Option> BEST_FIRST = Comparator.<Option, Boolean>comparing(
                    option -> option.shift.copies())
            .thenComparingDouble(option -> Math.max(option.peak, option.left))
            .thenComparingDouble(Option::peak);

    private final LoadTable table;
    private final Zones zones;
    private final boolean isCalm;
    private final Map<Slot, List<ReplicaSet>> movable = new HashMap<>();
    private final Map<Slot, ReplicaSet> heaviest = new HashMap<>();
    private final Set<Integer> shifted = new HashSet<>();

    /** Nodes that a copy is on its way to or from. */
    private final Set<Integer> copying = new HashSet<>();

    private final Map<String, Integer> copiesByRegion = new HashMap<>();

    private Balancer(LoadTable table, Zones zones, List<ReplicaSet> seats, boolean isCalm) {
        this.table = table;
        this.zones = zones;
        this.isCalm = isCalm;
        for (ReplicaSet seat : seats) {
            for (int node : seat.replicas()) {
                if (table.isUsable(node)) {
                    heaviest.merge(
                            table.slot(seat, node),
                            seat,
                            BinaryOperator.maxBy(Comparator.comparingDouble(each -> table.workOn(each, node))));
                }
            }
            if (!seat.leaving().isEmpty()) {
                copying.addAll(seat.replicas());
                seat.leaving().stream().filter(table::isUsable).forEach(this::countCopy);
            } else if (!table.isResting(seat) && seat.replicas().stream().allMatch(table::isUsable)) {
                seat.replicas()
                        .forEach(node -> movable.computeIfAbsent(table.slot(seat, node), _ -> new ArrayList<>())
                                .add(seat));
            }
        }
    }

    /**
     * Decides on at most one shift for each loop and each group, and enters them in the table.
     *
     * @param isCalm false while the load says little, as after a partition. Only slow nodes are relieved then, and only
     *     by nodes that have been measured.
     */
    public static List<Decision> decide(LoadTable table, Zones zones, List<ReplicaSet> seats, boolean isCalm) {
        Balancer balancer = new Balancer(table, zones, seats, isCalm);
        List<Decision> decisions = new ArrayList<>();
        for (Slot slot : table.overloaded()) {
            balancer.best(slot).ifPresent(shift -> decisions.add(balancer.make(shift, slot)));
        }
        return decisions;
    }

    private Optional<Shift> best(Slot source) {
        boolean isSlow = table.slowness(source.node()) > 1;
        double load = table.load(source);
        if (!table.isOverloaded(source)) {
            return Optional.empty();
        }
        double fullest = table.isBehind(source) ? MARGIN : BUSY;
        return movable.getOrDefault(source, List.of()).stream()
                .filter(seat -> !shifted.contains(seat.kernel()))
                .filter(seat ->
                        isSlow || (isCalm && table.isSteady(seat.kernel()) && !seat.equals(heaviest.get(source))))
                .flatMap(seat -> shifts(seat, source))
                .map(shift -> weigh(shift, source))
                .filter(option -> load - option.left >= LoadTable.LEAST_WORK)
                .filter(option -> option.peak + LoadTable.LEAST_WORK + (isSlow ? 0 : option.doubt) <= MARGIN * load)
                .filter(option -> !option.shift.copies() || option.peak <= fullest)
                .min(BEST_FIRST)
                .map(Option::shift);
    }

    /** A slow follower holds up no commit, so it is replaced only once it has stayed slow, or keeps a kernel behind. */
    private boolean isWorthACopy(Slot source, boolean ofLeader) {
        if (table.isBehind(source)) {
            return true;
        }
        return table.slowness(source.node()) > 1
                ? ofLeader || table.hasStayedSlow(source.node())
                : table.load(source) >= LEAST_LOAD_FOR_A_COPY
                        && (ofLeader || table.sureLoad(source) > HOT * table.mean(source));
    }

    private Stream<Shift> shifts(ReplicaSet seat, Slot source) {
        int from = source.node();
        boolean leads = seat.replicas().getFirst() == from && seat.kernel() != ClusterMetadata.KEEPERS;
        boolean isSlow = table.slowness(from) > 1;
        boolean mayCopy = isWorthACopy(source, leads)
                && copiesByRegion.getOrDefault(regionOf(from), 0) * NODES_PER_COPY
                        < table.regionOf(from).size();
        List<Integer> others = table.regionOf(from).stream()
                .filter(node -> node != from && !table.isAvoided(node))
                .filter(node -> (isSlow && isCalm) || table.isKnown(node))
                .filter(node -> !isSlow || table.isFaster(node, from))
                .filter(node -> table.room().allows(new Shift(seat, from, node)))
                .toList();
        Stream<Integer> followers =
                others.stream().filter(node -> leads && seat.replicas().contains(node));
        Optional<Integer> idlest = others.stream()
                .filter(node -> mayCopy && !seat.replicas().contains(node) && !copying.contains(node))
                .filter(zones.mayTakeOver(seat, from, regionOf(from)))
                .min(Comparator.<Integer>comparingDouble(node -> table.load(table.gainer(new Shift(seat, from, node))))
                        .thenComparingDouble(table::load));
        return Stream.concat(
                        followers,
                        idlest.filter(_ -> !copying.contains(seat.replicas().getFirst())).stream())
                .map(to -> new Shift(seat, from, to));
    }

    private Option weigh(Shift shift, Slot source) {
        Slot gainer = table.gainer(shift);
        return new Option(
                shift,
                table.loadAfter(gainer, shift),
                table.loadAfter(source, shift),
                Math.max(table.doubt(source), table.doubt(gainer)));
    }

    private Decision make(Shift shift, Slot source) {
        double slowness = table.slowness(source.node());
        String reason = slowness > 1
                ? String.format(Locale.ROOT, "its node ran at %.0f%% of the region's usual speed", 100 / slowness)
                : String.format(
                        Locale.ROOT,
                        "kernels took %.0f%% of a core on its node, against a mean of %.0f%%",
                        100 * table.load(source),
                        100 * table.mean(source));
        Decision decision = new Decision(shift, table.explainLag(source) + reason);
        ReplicaSet next = shift.result();
        table.enter(shift);
        shifted.add(next.kernel());
        if (shift.copies()) {
            copying.addAll(next.replicas());
            countCopy(shift.from());
        }
        return decision;
    }

    private void countCopy(int from) {
        copiesByRegion.merge(regionOf(from), 1, Integer::sum);
    }

    private String regionOf(int node) {
        return zones.nodes().get(node).region();
    }
}
