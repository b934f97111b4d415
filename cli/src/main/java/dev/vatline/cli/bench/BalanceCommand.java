package dev.vatline.cli.bench;

import dev.vatline.bench.balance.BalanceBench;
import dev.vatline.bench.load.Figures;
import dev.vatline.cluster.ClusterPlan;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "balance", description = "Make a busy cluster's load uneven, and time chains while it evens out.")
final class BalanceCommand extends Benchmark {
    @Parameters(
            paramLabel = "slow|hot|grow",
            description = "slow: one node stays at a quarter of its speed. hot: the busiest third of each region's"
                    + " vats are put in one kernel. grow: the cluster is doubled.")
    private BalanceBench.Change change = BalanceBench.Change.SLOW;

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to start with, in three regions.")
    private int nodes = 9;

    @Option(names = "--scale", paramLabel = "FACTOR", description = "Multiplies the peak load.")
    private double scale = 1;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "How long to run before measuring.")
    private int warmUpSeconds = 60;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "How long to go on after the change. Without it, 60 for slow and otherwise 135.")
    private @Nullable Integer seconds;

    @Option(names = "--unbalanced", description = "Turn balancing off, for comparison.")
    private boolean unbalanced;

    @Override
    Figures measure() {
        int length = seconds != null ? seconds : change == BalanceBench.Change.SLOW ? 60 : 135;
        requireWithin("--nodes", nodes, 3, ClusterPlan.MOST_NODES / 2);
        requireWithin("--warm-up", warmUpSeconds, 0, 3600);
        requireWithin("--seconds", length, 5, 3600);
        require(scale > 0 && scale <= 100, "--scale must be above 0 and at most 100");
        var settings = new BalanceBench.Settings(
                change, nodes, scale, Duration.ofSeconds(warmUpSeconds), Duration.ofSeconds(length), !unbalanced, seed);
        return BalanceBench.run(settings, javaOptions, this::tell);
    }
}
