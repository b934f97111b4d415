package dev.vatline.node.balance;

import dev.vatline.node.load.LoadReport;
import java.util.HashMap;
import java.util.Map;

/** The latest report of each node, and of each kernel from whichever node led it last. */
public final class Measurements {
    /** A kernel's work, and the node that measured it. */
    record Measured(int node, LoadReport.Work work) {}

    final Map<Integer, LoadReport> nodes = new HashMap<>();
    final Map<Integer, Measured> kernels = new HashMap<>();

    public void add(int node, LoadReport report) {
        nodes.put(node, report);
        report.kernels().forEach(work -> kernels.put(work.kernel(), new Measured(node, work)));
    }

    LoadReport of(int node) {
        return nodes.getOrDefault(node, LoadReport.NONE);
    }
}
