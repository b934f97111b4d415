package dev.vatline.bench.balance;

import dev.vatline.bench.load.Benchmark;
import dev.vatline.bench.load.Figures;
import dev.vatline.cluster.ClusterPlan;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline bench balance}. */
@Command(name = "balance", description = "Make a busy cluster's load uneven, and time chains while it evens out.")
public final class BalanceCommand extends Benchmark {
    @Parameters(
            paramLabel = "slow|hot|grow",
            description = "slow: one node stays at a quarter of its speed. hot: the busiest third of each region's"
                    + " vats are put in one kernel. grow: the cluster is doubled.")
    BalanceBench.Change change = BalanceBench.Change.SLOW;

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to start with, in three regions.")
    int nodes = 9;

    @Option(names = "--scale", paramLabel = "FACTOR", description = "Multiplies the peak load.")
    double scale = 1;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "How long to run before measuring.")
    int warmUpSeconds = 60;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "How long to go on after the change. Without it, 60 for slow and otherwise 135.")
    @Nullable
    Integer seconds;

    @Option(names = "--unbalanced", description = "Turn balancing off, for comparison.")
    boolean unbalanced;

    @Override
    protected Figures measure() {
        requireWithin("--nodes", nodes, 3, ClusterPlan.MOST_NODES / 2);
        requireWithin("--warm-up", warmUpSeconds, 0, 3600);
        requireWithin("--seconds", length().toSeconds(), 5, 3600);
        require(scale > 0 && scale <= 100, "--scale must be above 0 and at most 100");
        return BalanceBench.run(this);
    }

    Duration length() {
        return Duration.ofSeconds(seconds != null ? seconds : change == BalanceBench.Change.SLOW ? 60 : 135);
    }
}
