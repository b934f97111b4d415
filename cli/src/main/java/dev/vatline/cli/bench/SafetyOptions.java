package dev.vatline.cli.bench;

import dev.vatline.cluster.ClusterPlan;
import picocli.CommandLine.Option;

/** The options that put a benchmark of faults in the safe configuration. */
final class SafetyOptions {
    @Option(names = "--spread", description = "Put each kernel's replicas in three regions.")
    boolean spread;

    @Option(names = "--replicas", paramLabel = "3|6", description = "Of each kernel.")
    int replicas = 3;

    @Option(names = "--run-ahead", description = "With --spread, set run_ahead on every node.")
    private boolean runAhead;

    @Option(names = "--keyed", description = "Send each chain with an idempotency key, in a named session.")
    boolean keyed;

    /** With none of these options, a plan that is too small for three replicas keeps its one. */
    ClusterPlan applyTo(ClusterPlan plan) {
        return plan.replicas(spread || replicas != 3 ? replicas : plan.replicas())
                .spread(spread)
                .runningAhead(runAhead);
    }
}
