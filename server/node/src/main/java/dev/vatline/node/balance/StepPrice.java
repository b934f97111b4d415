package dev.vatline.node.balance;

import dev.vatline.node.load.LoadReport;
import java.util.Collection;

/**
 * What a step usually costs in a region. The same step takes up to twice as long on a slower or a colder machine, and that
 * is a reason to move work only when the machine is short of time.
 */
final class StepPrice {
    private static final double MACHINES_DIFFER_BY = 2;

    /** A kernel whose own work takes this share of a loop is fully busy, since sockets and followers take the rest. */
    private static final double BUSY_SHARE = 0.5;

    private final double micros;

    StepPrice(Collection<LoadReport.Work> region) {
        long steps = region.stream().mapToLong(LoadReport.Work::stepsPerSecond).sum();
        micros = region.stream().mapToDouble(work -> work.inVats().median()).sum() / (double) Math.max(1, steps);
    }

    /** The part of a kernel's time that cannot be put down to its machine: at least half if it is idle, and all if it is busy. */
    double surePart(LoadReport.Work work) {
        double idleness = work.isBehind() ? 0 : Math.max(0, 1 - work.whole().median() / 1e6 / BUSY_SHARE);
        double atUsualPrice =
                micros * work.stepsPerSecond() / Math.max(1, work.inVats().median());
        return Math.clamp(atUsualPrice, Math.pow(MACHINES_DIFFER_BY, -idleness), 1);
    }
}
