package dev.vatline.cli.bench;

import dev.vatline.bench.chain.ChainBench;
import dev.vatline.bench.load.Figures;
import dev.vatline.cli.ClusterOptions;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.platform.inject.Conditions;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "chain",
        description = {
            "Time ten-hop chains against their floor.",
            "It starts a cluster of its own, unless --run is given."
        })
final class ChainCommand extends Benchmark {
    @Option(
            names = "--shape",
            paramLabel = "far|near|mixed",
            description = "far: every hop crosses regions. near: all hops are in one distant region."
                    + " mixed: each goes to a random node of any region.")
    private ChainBench.Shape shape = ChainBench.Shape.FAR;

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes to start, in three regions.")
    private int nodes = 9;

    @Option(names = "--spread", description = "Put each kernel's replicas in three regions.")
    private boolean spread;

    @Option(
            names = "--replicas",
            paramLabel = "3|6",
            description = "Of each kernel. By default 3, or 1 on under nine nodes without --spread.")
    private @Nullable Integer replicas;

    @Option(names = "--run-ahead", description = "With --spread, set run_ahead on every node.")
    private boolean runAhead;

    @Option(
            names = "--load",
            paramLabel = "light|peak",
            description = "peak adds 420 calls a second between vats, and 5,000 unresolved promises, for each node.")
    private ChainBench.Load load = ChainBench.Load.LIGHT;

    @Option(names = "--scale", paramLabel = "FACTOR", description = "Multiplies the peak load.")
    private double scale = 1;

    @Option(names = "--vats-per-node", paramLabel = "N", description = "Fewer are quicker to set up.")
    private int vatsPerNode = 50;

    @Option(names = "--loss", paramLabel = "PERCENT", description = "Packet loss to inject between regions.")
    private double lossPercent;

    @Option(
            names = "--delay",
            paramLabel = "MS",
            description = "Between regions, one way. It is injected, or with --run only gives the floor.")
    private double delayMillis = 40;

    @Option(names = "--rate", paramLabel = "N", description = "Timed chains a second, from each generator.")
    private double rate = 20;

    @Option(names = "--call-by-call", description = "Send each call as its own request, and keep its result.")
    private boolean callByCall;

    @Option(names = "--keyed", description = "Send each chain with an idempotency key, in a named session.")
    private boolean keyed;

    // Says where the tail's time goes. It is off since each timed chain then costs eleven spans, of about 7 µs each.
    // Turn it on to find a slow node or stage. See journal/design/explaining-the-tail.md.
    @Option(names = "--explain", description = "Trace the chains, and say where the slowest 1%% spent their time.")
    private boolean explain;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to measure.")
    private int seconds = 20;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "How long to run before measuring.")
    private int warmUpSeconds = 10;

    @Option(
            names = "--run",
            paramLabel = "NAME",
            description = "Use a running cluster. All generators of one run give the same new name.")
    private @Nullable String run;

    @Option(names = "--generators", paramLabel = "N", description = "How many generators the run has.")
    private int generators = 1;

    @Option(names = "--generator", paramLabel = "I", description = "Which of them this is, from 0.")
    private int generator;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    Figures measure() {
        requireWithin("--seconds", seconds, 1, 86_400);
        requireWithin("--warm-up", warmUpSeconds, 0, 3600);
        requireWithin("--vats-per-node", vatsPerNode, 1, 10_000);
        requireWithin("--rate", rate, 1, 100_000);
        requireWithin("--delay", delayMillis, 0, 10_000);
        requireWithin("--loss", lossPercent, 0, 50);
        require(scale > 0 && scale <= 100, "--scale must be above 0 and at most 100");
        require(
                !callByCall || !(keyed || explain),
                "--keyed and --explain need a chain to be one request, so omit --call-by-call");
        var settings = new ChainBench.Settings(
                shape,
                load,
                scale,
                vatsPerNode,
                rate,
                callByCall,
                keyed,
                explain,
                delayMillis,
                Duration.ofSeconds(warmUpSeconds),
                Duration.ofSeconds(seconds),
                seed);
        if (run == null) {
            requireWithin("--nodes", nodes, 3, ClusterPlan.MOST_NODES);
            require(
                    !cluster.isRemote() && generators == 1 && generator == 0,
                    "to use a running cluster or several generators, name the run with --run");
            require(replicas == null || replicas == 3 || replicas == 6, "--replicas must be 3 or 6, not " + replicas);
            ClusterPlan plan = ChainBench.plan(
                            nodes, Conditions.NONE.withDelayMillis(delayMillis).withLossPercent(lossPercent))
                    .javaOptions(javaOptions)
                    .spread(spread)
                    .runningAhead(runAhead);
            plan.replicas(Objects.requireNonNullElse(replicas, spread ? 3 : plan.replicas()));
            return ChainBench.runLocally(settings, plan, this::tell);
        }
        require(
                replicas == null && !spread && !runAhead && lossPercent == 0 && javaOptions.isEmpty(),
                "--replicas, --spread, --run-ahead, --loss and --node-option apply only to a cluster that the benchmark starts");
        return ChainBench.runOn(
                cluster.clientOptions(), settings, new ChainBench.Share(run, generator, generators), this::tell);
    }
}
