package dev.vatline.cli.bench;

import dev.vatline.bench.chain.ChainBench;
import dev.vatline.bench.chain.PeakRun;
import dev.vatline.bench.fault.FaultBench;
import dev.vatline.bench.fault.Mishap;
import dev.vatline.bench.load.Figures;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.platform.inject.Conditions;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "fault", description = "Time the worst chain while one fault lasts, under the peak load.")
final class FaultCommand extends Benchmark {
    /** A chain that waits for two minutes counts as failed, so a fault must end well before that. */
    private static final int MOST_SECONDS = 90;

    @Parameters(
            paramLabel = "FAULT",
            description = {
                "What befalls the leader of the busiest account:",
                "kill: its process dies.",
                "pause: its machine goes silent.",
                "slow-disk: each sync takes 300 ms.",
                "slow-node: it runs at half speed.",
                "restart-all: every node restarts in turn.",
                "uplink: it reaches only its own region.",
                "pair: it and a neighbour lose each other.",
                "zone: its whole zone goes silent.",
                "two: it and another replica of its kernel die.",
                "region: its whole region dies. This needs --spread.",
                "power: every node is killed, and all but it start again. This needs --replicas 6."
            })
    private Mishap mishap = Mishap.KILL;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "How many nodes to start, in three regions. By default 9, or 18 for zone.")
    private @Nullable Integer nodesOption;

    @Mixin
    private SafetyOptions safety = new SafetyOptions();

    @Option(
            names = "--shape",
            paramLabel = "far|near|mixed",
            description = "Of the timed chains. By default near for pair, and otherwise far.")
    private ChainBench.@Nullable Shape shape;

    @Option(names = "--scale", paramLabel = "FACTOR", description = "Multiplies the peak load.")
    private double scale = 1;

    @Option(names = "--seconds", paramLabel = "N", description = "How long the fault lasts, at least.")
    private int seconds = 30;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "How long to run before measuring.")
    private int warmUpSeconds = 40;

    @Override
    Figures measure() {
        int nodes = Objects.requireNonNullElse(nodesOption, mishap == Mishap.ZONE ? 18 : 9);
        int replicas = safety.replicas;
        boolean spread = safety.spread;
        require(replicas == 3 || replicas == 6, "--replicas must be 3 or 6, not " + replicas);
        int leastPerRegion = !spread ? replicas : mishap == Mishap.PAIR || mishap == Mishap.TWO ? 2 : replicas / 3;
        requireWithin("--nodes", nodes, 3L * leastPerRegion, ClusterPlan.MOST_NODES);
        require(spread || mishap != Mishap.REGION, "only kernels that are spread outlive a region: add --spread");
        require(replicas == 6 || mishap != Mishap.POWER, "three replicas then need an operator: add --replicas 6");
        requireWithin("--seconds", seconds, 1, MOST_SECONDS);
        requireWithin("--warm-up", warmUpSeconds, 0, 3600);
        require(scale > 0 && scale <= 100, "--scale must be above 0 and at most 100");
        var settings = new FaultBench.Settings(
                mishap,
                shape == null ? mishap.usualShape() : shape,
                scale,
                safety.keyed,
                Duration.ofSeconds(warmUpSeconds),
                Duration.ofSeconds(seconds),
                seed);
        ClusterPlan plan = safety.applyTo(ChainBench.plan(nodes, Conditions.NONE.withDelayMillis(PeakRun.DELAY_MILLIS)))
                .zones(mishap == Mishap.ZONE ? Math.min(3, nodes / 3) : 0)
                .javaOptions(javaOptions);
        return FaultBench.run(settings, plan, this::tell);
    }
}
