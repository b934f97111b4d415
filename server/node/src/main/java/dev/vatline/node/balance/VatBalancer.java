package dev.vatline.node.balance;

import dev.vatline.node.balance.LoadTable.Slot;
import dev.vatline.node.load.ShedOrder;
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
import java.util.TreeMap;

/**
 * Evens the work that loops lead, which moving whole kernels cannot. A loop that leads more than its region's mean gives the
 * excess to those that lead least. This decides only how much work goes where, so it needs no figure for any vat.
 */
public final class VatBalancer {
    /** A loop that leads less than this delays nobody, and its vats are better left together. */
    private static final double LEAST_BUSY = 0.03;

    /** A loop may lead this much more than the mean, and is filled to half as much more. */
    private static final double TOLERANCE = 0.12;

    private static final int MOST_PORTIONS = 32;

    private final Rests rests = new Rests();
    private final Map<Integer, Double> workAtOrder = new HashMap<>();
    private final Measurements measurements;

    public VatBalancer(Measurements measurements) {
        this.measurements = measurements;
    }

    /** Kernels that give or take are then left alone, by the {@link Balancer} too, until they have been measured again. */
    public List<ShedOrder> decide(LoadTable table, List<ReplicaSet> kernels, long nowMillis) {
        Set<Integer> resting = rests.resting(nowMillis).groups();
        Map<String, List<ReplicaSet>> byRegion = new TreeMap<>();
        kernels.stream()
                .filter(seat -> !resting.contains(seat.kernel()) && table.isSettled(seat))
                .sorted(Comparator.<ReplicaSet>comparingDouble(seat -> table.led(table.leaderOf(seat)))
                        .thenComparingDouble(seat -> table.vatWork(seat.kernel())))
                .forEach(seat -> byRegion.computeIfAbsent(seat.region(), _ -> new ArrayList<>())
                        .add(seat));
        List<ShedOrder> orders = new ArrayList<>();
        Map<Slot, Double> promised = new HashMap<>();
        Set<Slot> givers = new HashSet<>();
        for (List<ReplicaSet> region : byRegion.values()) {
            List<ReplicaSet> takers = region.stream()
                    .filter(seat -> mayTake(table, table.leaderOf(seat)))
                    .toList();
            // One kernel's last few periods can agree by chance.
            double usualDoubt = region.stream()
                    .mapToDouble(seat -> table.vatDoubt(seat.kernel()))
                    .average()
                    .orElse(0);
            for (ReplicaSet seat : region.reversed()) {
                if (hasExcess(table, seat, usualDoubt) && givers.add(table.leaderOf(seat))) {
                    give(table, seat, takers, promised).ifPresent(orders::add);
                }
            }
        }
        for (ShedOrder order : orders) {
            // Work falls by less than the share of vats that leave, so it can take a few orders that each do help.
            Double earlier = workAtOrder.put(order.kernel(), table.vatWork(order.kernel()));
            if (earlier == null || table.vatWork(order.kernel()) > (1 - TOLERANCE / 2) * earlier) {
                rests.moved(order.kernel(), nowMillis);
            }
            measurements.disturb(order.kernel());
            order.portions().forEach(portion -> measurements.disturb(portion.to()));
        }
        return orders;
    }

    private static boolean hasExcess(LoadTable table, ReplicaSet seat, double usualDoubt) {
        Slot slot = table.leaderOf(seat);
        double excused = table.vatWork(seat.kernel()) * table.excusedPart(seat.kernel());
        return table.led(slot) >= LEAST_BUSY
                && table.led(slot) - excused - Math.max(usualDoubt, table.vatDoubt(seat.kernel()))
                        > table.meanLed(slot) + tolerance(table, slot);
    }

    /** A loop that follows a hot kernel is busy enough, however little it leads. */
    private static boolean mayTake(LoadTable table, Slot slot) {
        return !table.isAvoided(slot.node()) && !table.isOverloaded(slot) && table.led(slot) < full(table, slot);
    }

    /**
     * A giver may turn out to have no vat that can leave, so no order counts on the room that another would make.
     *
     * @param promised the work that earlier orders give to each loop
     */
    private static Optional<ShedOrder> give(
            LoadTable table, ReplicaSet giver, List<ReplicaSet> idlestFirst, Map<Slot, Double> promised) {
        Slot source = table.leaderOf(giver);
        double whole = table.vatWork(giver.kernel());
        double excess = Math.min(whole, table.led(source) - table.meanLed(source));
        List<ShedOrder.Portion> portions = new ArrayList<>();
        for (ReplicaSet taker : idlestFirst) {
            Slot target = table.leaderOf(taker);
            double taken = table.led(target) + promised.getOrDefault(target, 0.0);
            double work = Math.min(excess, full(table, target) - taken);
            if (work >= LoadTable.LEAST_WORK / 4 && portions.size() < MOST_PORTIONS) {
                double most = Balancer.MARGIN * table.led(source) - table.vatDoubt(giver.kernel()) - taken;
                portions.add(
                        new ShedOrder.Portion(taker.kernel(), thousandths(work / whole), thousandths(most / whole)));
                promised.merge(target, work, Double::sum);
                excess -= work;
            }
        }
        String reason = table.explainLag(source)
                + String.format(
                        Locale.ROOT,
                        "vats took %.0f%% of a core on its node, against a mean of %.0f%%",
                        100 * table.led(source),
                        100 * table.meanLed(source));
        return portions.isEmpty() ? Optional.empty() : Optional.of(new ShedOrder(giver.kernel(), portions, reason));
    }

    private static double full(LoadTable table, Slot slot) {
        return table.meanLed(slot) + tolerance(table, slot) / 2;
    }

    private static double tolerance(LoadTable table, Slot slot) {
        return Math.max(LoadTable.LEAST_WORK / 2, TOLERANCE * table.meanLed(slot));
    }

    private static int thousandths(double share) {
        return Math.clamp(Math.round(1000 * share), 0, 1000);
    }
}
