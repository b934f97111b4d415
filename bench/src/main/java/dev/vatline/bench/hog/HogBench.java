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
import dev.vatline.kernel.Caps;
import dev.vatline.platform.inject.Conditions;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Something takes more than its share, round after round, while other vats in every kernel are timed. No node may die. */
final class HogBench {

    private static final int STATE_IN_HEAPS = 10;

    private final HogCommand command;
    private final Sty sty;

    private HogBench(HogCommand command, Sty sty) {
        this.command = command;
        this.sty = sty;
    }

    static Figures run(HogCommand command) {
        ClusterPlan plan = ClusterPlan.of(Math.max(2, command.replicas))
                .replicas(command.replicas)
                .kernelsPerNode(command.kernels)
                .heapMebibytes(command.heap.mebibytes())
                .conditions(Conditions.NONE.withDelayMillis(command.delayMillis));
        Caps caps = Caps.DEFAULT.forHeap((long) command.heap.mebibytes() << 20, command.kernels);
        try (LocalCluster cluster = command.start(plan)) {
            ClientOptions options = cluster.clientOptions("eu").onKernel(0);
            try (Client client = Client.connect(options)) {
                BENCH.deploy(client);
                try (BystanderProcess bystanders = new BystanderProcess(cluster)) {
                    var _ = client.ended().thenRun(bystanders::close);
                    var bench =
                            new HogBench(command, new Sty(cluster, options, client, caps.valueBytes(), command.seed));
                    return Nodes.whileAlive(cluster, client, () -> bench.measure(bystanders));
                }
            }
        }
    }

    private Figures measure(BystanderProcess bystanders) {
        Runnable round = round();
        boolean repeats = Duration.ofSeconds(command.seconds).isPositive()
                && command.kind != Kind.STATE
                && command.kind != Kind.ENDING;
        if (repeats) {
            command.tell("warming up");
            round.run();
        }
        List<Latencies> alone = bystanders.alone();
        command.tell("timing");
        if (command.crash) {
            Thread.ofVirtual().start(() -> {
                OpenLoop.sleep(Duration.ofSeconds(1));
                sty.cluster.nodes().getLast().restart();
            });
        }
        long startNanos = System.nanoTime();
        int rounds = 0;
        do {
            round.run();
            rounds++;
        } while (repeats
                && System.nanoTime() - startNanos
                        < Duration.ofSeconds(command.seconds).toNanos());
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
                .put("peak_rss_bytes", (double) Nodes.peakResidentBytes(sty.cluster))
                .put("entries_after", (double) Nodes.checkAtRest(sty.cluster, sty.figures));
    }

    private Runnable round() {
        var vats = new VatRounds(sty);
        var clients = new ClientRounds(sty);
        return switch (command.kind) {
            case HOT -> vats.hot();
            case BURST -> vats.burst();
            case BULK -> clients.bulk();
            case COMPUTE -> vats.compute();
            case ROWS -> vats.rows();
            case RING -> vats.ring();
            case PROMISES -> new PromiseRounds(sty);
            case STATE -> vats.state(((long) command.heap.mebibytes() << 20) * STATE_IN_HEAPS);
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
