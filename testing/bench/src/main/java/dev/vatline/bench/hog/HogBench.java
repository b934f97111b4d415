package dev.vatline.bench.hog;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.kernel.Caps;
import dev.vatline.platform.inject.Conditions;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Something takes more than its share, round after round, while other vats in every kernel are timed. No node may die. */
public final class HogBench {
    /**
     * What to run.
     *
     * @param replicas with one there are two nodes, in two regions; with three there are three, in one
     * @param crash whether the last node is killed and restarted a second after the hog starts
     */
    public record Settings(
            Kind kind,
            int heapMebibytes,
            int kernelsPerNode,
            int replicas,
            double delayMillis,
            Duration length,
            boolean crash,
            long seed) {}

    private static final int STATE_IN_HEAPS = 10;

    private final Settings settings;
    private final Sty sty;
    private final Consumer<String> progress;

    private HogBench(Settings settings, Sty sty, Consumer<String> progress) {
        this.settings = settings;
        this.sty = sty;
        this.progress = progress;
    }

    public static Figures run(Settings settings, List<String> javaOptions, Consumer<String> progress) {
        ClusterPlan plan = ClusterPlan.of(Math.max(2, settings.replicas))
                .replicas(settings.replicas)
                .kernelsPerNode(settings.kernelsPerNode)
                .heapMebibytes(settings.heapMebibytes)
                .conditions(Conditions.NONE.withDelayMillis(settings.delayMillis))
                .javaOptions(javaOptions);
        Caps caps = Caps.DEFAULT.forHeap((long) settings.heapMebibytes << 20, settings.kernelsPerNode);
        progress.accept("starting " + plan.describe());
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            ClientOptions options = cluster.clientOptions("eu").onKernel(0);
            try (Client client = Client.connect(options)) {
                BENCH.deploy(client);
                try (BystanderProcess bystanders = new BystanderProcess(cluster)) {
                    var _ = client.ended().thenRun(bystanders::close);
                    var bench = new HogBench(
                            settings, new Sty(cluster, options, client, caps.valueBytes(), settings.seed), progress);
                    return Nodes.whileAlive(cluster, client, () -> bench.measure(bystanders));
                }
            }
        }
    }

    private Figures measure(BystanderProcess bystanders) {
        Runnable round = round();
        boolean repeats = settings.length.isPositive() && settings.kind != Kind.STATE && settings.kind != Kind.ENDING;
        if (repeats) {
            progress.accept("warming up");
            round.run();
        }
        List<Latencies> alone = bystanders.alone();
        progress.accept("timing");
        if (settings.crash) {
            Thread.ofVirtual().start(() -> {
                OpenLoop.sleepUntil(System.nanoTime() + Duration.ofSeconds(1).toNanos());
                sty.cluster.nodes().getLast().restart();
            });
        }
        long startNanos = System.nanoTime();
        int rounds = 0;
        do {
            round.run();
            rounds++;
        } while (repeats && System.nanoTime() - startNanos < settings.length.toNanos());
        sty.figures.put("rounds", rounds).put("round_s", (System.nanoTime() - startNanos) / 1e9 / rounds);
        List<Latencies> beside = bystanders.sinceAlone();
        int worst = IntStream.range(0, sty.kernels)
                .boxed()
                .max(Comparator.comparingDouble(kernel ->
                        beside.get(kernel).millisAt(99) - alone.get(kernel).millisAt(99)))
                .orElseThrow();
        sty.figures.checkEqual(0, bystanders.wrong(), "bystanders' calls with a wrong answer or none");
        return sty.figures
                .put("worst_kernel", worst)
                .put("bystander_calm_p99_ms", alone.get(worst).millisAt(99))
                .put("bystander_p50_ms", beside.get(worst).millisAt(50))
                .put("bystander_p99_ms", beside.get(worst).millisAt(99))
                .put("peak_rss_bytes", (double) sty.cluster.nodes().stream()
                        .mapToLong(LocalNode::peakResidentBytes)
                        .max()
                        .orElseThrow())
                .put("entries_after", (double) Nodes.checkAtRest(sty.cluster, sty.figures));
    }

    private Runnable round() {
        var vats = new VatRounds(sty);
        var clients = new ClientRounds(sty);
        return switch (settings.kind) {
            case HOT -> vats.hot();
            case BURST -> vats.burst();
            case BULK -> clients.bulk();
            case COMPUTE -> vats.compute();
            case SLOW -> new QueueRounds(sty).slow();
            case TIMERS -> new QueueRounds(sty).timers();
            case DIRECTORY -> new QueueRounds(sty).directory();
            case ROWS -> vats.rows();
            case RING -> vats.ring();
            case PROMISES -> new PromiseRounds(sty);
            case STATE -> vats.state(((long) settings.heapMebibytes << 20) * STATE_IN_HEAPS);
            case ENDING -> vats.ending();
            case LARGE -> clients.large();
            case TURNS -> vats.turns();
            case CROWD -> clients.crowd();
            case DEAF -> clients.deaf();
            case HUGE -> vats.poison(Integer.MAX_VALUE / 2);
            case POISON -> vats.poison(1_000);
        };
    }
}
