package dev.vatline.node.balance;

import dev.vatline.node.load.LoadReport;
import dev.vatline.node.load.Speed;
import java.util.Collection;
import java.util.stream.LongStream;

/** Judges a node's speed against the usual one in its region. A machine that is only somewhat slower counts as usual. */
final class Speeds {
    private static final double SLOW = 1.7;

    private final long usualComputeNanos;
    private final long usualStalledPercent;

    Speeds(Collection<LoadReport> region) {
        usualComputeNanos = lowerMedian(region.stream()
                .mapToLong(report -> report.speed().computeNanos())
                .filter(nanos -> nanos > 0));
        usualStalledPercent =
                lowerMedian(region.stream().mapToLong(report -> report.speed().stalledPercent()));
    }

    /** How many times as long the node takes over work now, or one. */
    double slowness(LoadReport node) {
        return slowness(node.speed());
    }

    /** Whether it was slow at any time in its report's history. */
    boolean hasBeenSlow(LoadReport node) {
        return slowness(node.worst()) > 1;
    }

    /** Whether it was slow for all of that time. */
    boolean hasStayedSlow(LoadReport node) {
        return slowness(node.best()) > 1;
    }

    private double slowness(Speed speed) {
        double computing = usualComputeNanos == 0 ? 1 : Math.max(1, (double) speed.computeNanos() / usualComputeNanos);
        double factor = computing * (100 - usualStalledPercent) / (100 - speed.stalledPercent());
        return factor >= SLOW ? factor : 1;
    }

    private static long lowerMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
