package dev.vatline.cli.bench;

import dev.vatline.bench.chain.ChainBench;
import dev.vatline.bench.chain.PeakRun;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.recover.RecoverBench;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.platform.inject.Conditions;
import java.time.Duration;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "recover", description = "Time a busy cluster's return to its usual chain times after a fault.")
final class RecoverCommand extends Benchmark {
    @Parameters(
            paramLabel = "cut|squeeze|clients",
            description = "cut: the hot account's region is cut off for 30 s. squeeze: its node gets a tenth of its"
                    + " time for 20 s. clients: its node is restarted under many clients.")
    private RecoverBench.Trouble trouble = RecoverBench.Trouble.CUT;

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to start, in three regions.")
    private int nodes = 9;

    @Mixin
    private SafetyOptions safety = new SafetyOptions();

    @Option(
            names = "--scale",
            paramLabel = "FACTOR",
            description = "Multiplies the peak load. Without it, the load is 55%% of the measured capacity.")
    private @Nullable Double scale;

    @Option(names = "--clients", paramLabel = "N", description = "How many the restarted node has.")
    private int clients = 3000;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "How long to run before measuring.")
    private int warmUpSeconds = 30;

    @Option(names = "--patience", paramLabel = "SECONDS", description = "How long to wait for the usual times.")
    private int patienceSeconds = 120;

    @Override
    Figures measure() {
        requireWithin("--nodes", nodes, 3, ClusterPlan.MOST_NODES);
        require(safety.replicas == 3 || safety.replicas == 6, "--replicas must be 3 or 6, not " + safety.replicas);
        requireWithin("--clients", clients, 1, 10_000);
        requireWithin("--warm-up", warmUpSeconds, 1, 3600);
        requireWithin("--patience", patienceSeconds, 1, 3600);
        require(scale == null || (scale > 0 && scale <= 100), "--scale must be above 0 and at most 100");
        var settings = new RecoverBench.Settings(
                trouble,
                safety.keyed,
                scale == null ? OptionalDouble.empty() : OptionalDouble.of(scale),
                clients,
                Duration.ofSeconds(warmUpSeconds),
                Duration.ofSeconds(patienceSeconds),
                seed);
        ClusterPlan plan = safety.applyTo(ChainBench.plan(nodes, Conditions.NONE.withDelayMillis(PeakRun.DELAY_MILLIS)))
                .javaOptions(javaOptions);
        return RecoverBench.run(settings, plan, this::tell);
    }
}
