package dev.vatline.bench.recover;

import dev.vatline.bench.load.Benchmark;
import dev.vatline.bench.load.Figures;
import dev.vatline.cluster.ClusterPlan;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline bench recover}. */
@Command(name = "recover", description = "Time a busy cluster's return to its usual chain times after a fault.")
public final class RecoverCommand extends Benchmark {
    @Parameters(
            paramLabel = "cut|squeeze|clients",
            description = "cut: the hot account's region is cut off for 30 s. squeeze: its node gets a tenth of its"
                    + " time for 20 s. clients: its node is restarted under many clients.")
    RecoverBench.Trouble trouble = RecoverBench.Trouble.CUT;

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to start, in three regions.")
    int nodes = 9;

    @Option(
            names = "--scale",
            paramLabel = "FACTOR",
            description = "Multiplies the peak load. Without it, the load is 55%% of the measured capacity.")
    @Nullable
    Double scale;

    @Option(names = "--clients", paramLabel = "N", description = "How many the restarted node has.")
    int clients = 3000;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "How long to run before measuring.")
    int warmUpSeconds = 30;

    @Option(names = "--patience", paramLabel = "SECONDS", description = "How long to wait for the usual times.")
    int patienceSeconds = 120;

    @Override
    protected Figures measure() {
        requireWithin("--nodes", nodes, 3, ClusterPlan.MOST_NODES);
        requireWithin("--clients", clients, 1, 10_000);
        requireWithin("--warm-up", warmUpSeconds, 1, 3600);
        requireWithin("--patience", patienceSeconds, 1, 3600);
        require(scale == null || (scale > 0 && scale <= 100), "--scale must be above 0 and at most 100");
        return RecoverBench.run(this);
    }
}
