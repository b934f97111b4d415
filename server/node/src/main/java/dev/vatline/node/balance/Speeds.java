package dev.vatline.node.balance;

import dev.vatline.node.load.LoadReport;
import dev.vatline.node.load.Speed;
import java.util.Collection;
import java.util.stream.LongStream;

/**
 * Judges a node's speed against the usual one in its region. A machine that is only somewhat slower counts as usual, for as long as
 * its kernels keep up.
 */
final class Speeds {
    /** From which factor a machine is slow, and how far its stalls must exceed those that its region shares. */
    private record Bar(double factor, int chancePercent) {}

    /** A period has about thirty probes, so machines that are equally starved can differ by a quarter. */
    private static final Bar KEEPING_UP = new Bar(1.7, 25);

    private static final Bar BEHIND = new Bar(1.2, 15);

    private final long usualComputeNanos;
    private final long usualStalledPercent;

    /** It rises a period before any node's speed falls, so the first to report a stall that all share does not stand out. */
    private final long usualPeakPercent;

    private final long usualWorstPercent;

    Speeds(Collection<LoadReport> region) {
        usualComputeNanos = lowerMedian(region.stream()
                .mapToLong(report -> report.speed().computeNanos())
                .filter(nanos -> nanos > 0));
        usualStalledPercent =
                lowerMedian(region.stream().mapToLong(report -> report.speed().stalledPercent()));
        usualPeakPercent = lowerMedian(region.stream().mapToLong(LoadReport::peakStalledPercent));
        usualWorstPercent =
                lowerMedian(region.stream().mapToLong(report -> report.worst().stalledPercent()));
    }

    /** How many times as long the node takes over work now, or one. */
    double slowness(LoadReport node) {
        return slowness(node.speed(), usualPeakPercent, node.isBehind() ? BEHIND : KEEPING_UP);
    }

    /** Whether one node runs so much better than another that a kernel which is behind would gain by it. */
    boolean isFaster(LoadReport node, LoadReport other) {
        return BEHIND.factor * slowness(node.speed(), usualPeakPercent, BEHIND) <= slowness(other);
    }

    /** Whether it was slow at any time in its report's history. */
    boolean hasBeenSlow(LoadReport node) {
        return slowness(node) > 1 || slowness(node.worst(), usualWorstPercent, KEEPING_UP) > 1;
    }

    /** Whether it was slow for all of that time. */
    boolean hasStayedSlow(LoadReport node) {
        return slowness(node.best(), usualPeakPercent, KEEPING_UP) > 1;
    }

    private double slowness(Speed speed, long sharedPercent, Bar bar) {
        double computing = usualComputeNanos == 0 ? 1 : Math.max(1, (double) speed.computeNanos() / usualComputeNanos);
        long stalledPercent = speed.stalledPercent() > sharedPercent + bar.chancePercent
                ? speed.stalledPercent()
                : usualStalledPercent;
        double factor = computing * (100 - usualStalledPercent) / (100 - stalledPercent);
        return factor >= bar.factor ? factor : 1;
    }

    private static long lowerMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
