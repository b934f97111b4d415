package dev.vatline.bench.load;

import dev.vatline.node.admin.Health;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;

/** Counts elections, from the terms that the kernels' leaders report. Any thread can use it. */
public final class Terms {
    private final Map<Integer, IntSummaryStatistics> byKernel = new HashMap<>();

    public synchronized void note(Health health) {
        health.terms()
                .forEach((kernel, term) -> byKernel.computeIfAbsent(kernel, _ -> new IntSummaryStatistics())
                        .accept(term));
    }

    /** The terms that kernels have begun since they were first noted, those of hand-overs included. */
    public synchronized int elections() {
        return byKernel.values().stream()
                .mapToInt(seen -> seen.getMax() - seen.getMin())
                .sum();
    }
}
