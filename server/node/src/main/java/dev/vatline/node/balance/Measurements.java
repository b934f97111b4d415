package dev.vatline.node.balance;

import dev.vatline.node.load.DiskReport;
import dev.vatline.node.load.LoadHistory;
import dev.vatline.node.load.LoadReport;
import java.util.HashMap;
import java.util.Map;

/** The latest report of each node, and of each kernel from whichever node led it last. */
public final class Measurements {
    /**
     * A kernel's work, and the node that measured it.
     *
     * @param awaited how many more reports must come before they show the vats that it has given or taken
     */
    record Measured(int node, LoadReport.Work work, int awaited) {
        boolean isSteady() {
            return work.isSteady() && awaited == 0;
        }
    }

    /** How long a kernel's figures are stale after an order: three periods to carry it out, and then most of a history to show it. */
    private static final int DISTURBED_PERIODS = 3 + LoadHistory.WORK_PERIODS / 2 + 1;

    final Map<Integer, LoadReport> nodes = new HashMap<>();
    final Map<Integer, Measured> kernels = new HashMap<>();

    final Map<Integer, DiskReport> disks = new HashMap<>();
    private final Map<Integer, Integer> reportCounts = new HashMap<>();

    /** For each node that has been behind, how many more reports must show that it keeps up. */
    private final Map<Integer, Integer> probations = new HashMap<>();

    public void add(int node, DiskReport disk) {
        disks.put(node, disk);
    }

    public void add(int node, LoadReport report) {
        nodes.put(node, report);
        reportCounts.merge(node, 1, (count, _) -> Math.min(LoadHistory.WORK_PERIODS, count + 1));
        probations.computeIfPresent(node, (_, left) -> left > 1 ? left - 1 : null);
        if (report.isBehind()) {
            probations.put(node, LoadHistory.WORK_PERIODS);
        }
        for (LoadReport.Work work : report.kernels()) {
            Measured last = kernels.get(work.kernel());
            kernels.put(work.kernel(), new Measured(node, work, last == null ? 0 : Math.max(0, last.awaited - 1)));
        }
    }

    /** The share of a core that a kernel takes on its leader's loop. One that is behind counts as taking all of it. */
    public double demand(int kernel) {
        Measured measured = kernels.get(kernel);
        return measured == null
                ? 0
                : measured.work.isBehind() ? 1 : measured.work.whole().median() / 1e6;
    }

    boolean hasBeenBehind(int node) {
        return probations.containsKey(node);
    }

    /** Notes that vats are about to leave a kernel, or to come to it. */
    void disturb(int kernel) {
        kernels.computeIfPresent(kernel, (_, last) -> new Measured(last.node, last.work, DISTURBED_PERIODS));
    }

    /** Whether a node has reported for long enough, and each kernel that it leads is steady. */
    boolean isKnown(int node) {
        return reportCounts.getOrDefault(node, 0) == LoadHistory.WORK_PERIODS
                && of(node).kernels().stream().allMatch(work -> isSteady(work.kernel()));
    }

    boolean isSteady(int kernel) {
        Measured measured = kernels.get(kernel);
        return measured != null && measured.isSteady();
    }

    LoadReport of(int node) {
        return nodes.getOrDefault(node, LoadReport.NONE);
    }
}
