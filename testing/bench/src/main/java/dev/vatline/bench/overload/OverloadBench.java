package dev.vatline.bench.overload;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Many times a node's heap, held behind one promise. Producers on the first node flood a promise on the second, which is
 * then resolved to a sink on the third. Meanwhile other vats on all three are called at a steady rate.
 */
public final class OverloadBench {
    /** Under the limit past which a connection is paced, so the flood comes at full speed. */
    private static final long BYTES_PER_PRODUCER = 32 << 20;

    private static final int MESSAGES_PER_TURN = 16;
    private static final int TURNS_IN_FLIGHT = 16;
    private static final Duration STALL = Duration.ofMinutes(2);

    /**
     * What to run.
     *
     * @param calm how long the bystanders are timed alone, after as long again to warm up
     * @param crash whether the node that holds the messages is killed and restarted before they drain
     */
    public record Settings(int heapMebibytes, long heldBytes, Duration calm, boolean crash, long seed) {}

    private final Settings settings;
    private final LocalCluster cluster;
    private final Client client;
    private final Consumer<String> progress;
    private final Figures figures = new Figures();
    private final long messages;
    private long peakResidentBytes;

    private OverloadBench(Settings settings, LocalCluster cluster, Client client, Consumer<String> progress) {
        this.settings = settings;
        this.cluster = cluster;
        this.client = client;
        this.progress = progress;
        messages = Math.ceilDiv(settings.heldBytes, Sink.MESSAGE_BYTES);
    }

    public static Figures run(Settings settings, List<String> javaOptions, Consumer<String> progress) {
        ClusterPlan plan = ClusterPlan.of(3)
                .regions(List.of("eu"))
                .replicas(1)
                .heapMebibytes(settings.heapMebibytes)
                .javaOptions(javaOptions);
        progress.accept("starting " + plan.describe());
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            ClientOptions options = cluster.clientOptions("eu").onKernel(0);
            try (Client client = Client.connect(options);
                    Client outsider = Client.connect(options)) {
                BENCH.deploy(client);
                var _ = client.ended().thenRun(outsider::abort);
                var bench = new OverloadBench(settings, cluster, client, progress);
                return Nodes.whileAlive(cluster, client, () -> bench.measure(new Bystanders(outsider)));
            }
        }
    }

    private Figures measure(Bystanders bystanders) {
        Dam dam = client.await(
                client.create("dam", Dam.class, BENCH.blueprint(Dam.Saved.class).onKernel(1)));
        Sink sink = client.await(client.create(
                "sink",
                Sink.class,
                BENCH.blueprint(Sink.Saved.class, settings.seed).onKernel(2)));
        List<Producer> producers = makeProducers(dam);
        Latencies calm = merged(bystanders.alone(settings.calm));

        figures.put("held_bytes", (double) messages * Sink.MESSAGE_BYTES).put("connections", producers.size());
        Latencies filling = beside(bystanders, "fill_bytes_per_s", () -> fill(producers));
        figures.checkEqual(0, client.await(sink.progress()).taken(), "messages that passed an unresolved promise");
        figures.put("disk_bytes", (double) Nodes.diskBytes(cluster.nodes().get(1)));
        if (settings.crash) {
            progress.accept("killing and restarting the node that holds them");
            notePeak();
            cluster.nodes().get(1).restart();
            client.await(dam.ping(), Results.PATIENCE);
        }
        Latencies draining = beside(bystanders, "drain_bytes_per_s", () -> drain(dam, sink));
        notePeak();

        Latencies both = merged(List.of(filling, draining));
        figures.checkEqual(0, bystanders.wrong(), "bystanders' calls with a wrong answer or none");
        return figures.put("peak_rss_bytes", (double) peakResidentBytes)
                .put("bystander_p99_ms", both.millisAt(99))
                .put("bystander_calm_p99_ms", calm.millisAt(99))
                .put("bystander_fill_p99_ms", filling.millisAt(99))
                .put("bystander_drain_p99_ms", draining.millisAt(99))
                .put("entries_after", (double) Nodes.checkAtRest(cluster, figures));
    }

    private List<Producer> makeProducers(Dam dam) {
        int count = (int) Math.ceilDiv(settings.heldBytes, BYTES_PER_PRODUCER);
        return Results.each(
                client,
                IntStream.range(0, count).boxed().toList(),
                number -> Promise.of(client.create(
                        "producer-" + number,
                        Producer.class,
                        BENCH.blueprint(Producer.Saved.class, dam, settings.seed, number)
                                .onKernel(0))));
    }

    /** Runs one phase, records its speed, and returns the times of the bystanders' calls beside it. */
    private Latencies beside(Bystanders bystanders, String speedKey, Runnable phase) {
        return merged(bystanders.beside(() -> {
            long startNanos = System.nanoTime();
            phase.run();
            figures.put(speedKey, messages * 1e9 * Sink.MESSAGE_BYTES / (System.nanoTime() - startNanos));
        }));
    }

    private static Latencies merged(List<Latencies> parts) {
        Latencies all = new Latencies();
        parts.forEach(part -> all.merge(part.encode()));
        return all;
    }

    private void fill(List<Producer> producers) {
        ArrayDeque<Promise<Void>> turns = new ArrayDeque<>();
        long turnCount = Math.ceilDiv(messages, MESSAGES_PER_TURN);
        for (long turn = 0; turn < turnCount; turn++) {
            long sent = turn * MESSAGES_PER_TURN;
            if (turn % Math.max(turnCount / 8, 1) == 0) {
                progress.accept("holding " + ((sent * Sink.MESSAGE_BYTES) >> 20) + " MiB");
            }
            if (turns.size() == TURNS_IN_FLIGHT) {
                client.await(turns.remove(), Results.PATIENCE);
            }
            turns.add(producers.get((int) (turn % producers.size())).send((int)
                    Math.min(MESSAGES_PER_TURN, messages - sent)));
        }
        turns.forEach(turn -> client.await(turn, Results.PATIENCE));
    }

    private void drain(Dam dam, Sink sink) {
        progress.accept("draining");
        client.await(dam.open(sink), Results.PATIENCE);
        Sink.Progress end = Results.poll(
                () -> client.await(sink.progress(), Results.PATIENCE), seen -> seen.taken() >= messages, STALL);
        figures.checkEqual(messages, end.taken(), "messages delivered");
        figures.checkEqual(0, end.outOfOrder(), "messages out of order");
        figures.checkEqual(0, end.damaged(), "damaged messages");
    }

    private void notePeak() {
        for (LocalNode node : cluster.nodes()) {
            peakResidentBytes = Math.max(peakResidentBytes, node.peakResidentBytes());
        }
    }
}
