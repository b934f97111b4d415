package dev.vatline.bench.promises;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Footprint;
import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.kernel.Census;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The memory that an unresolved promise with one waiting continuation takes on one node. The node is then killed and
 * restarted, and every promise is resolved at once.
 */
public final class PromisesBench {
    private static final int BATCH = 500;
    private static final int BATCHES_IN_FLIGHT = 8;
    private static final long LEAST_BETWEEN_REPORTS = 50_000;

    /** These come and go first, so that compiled code and buffers are not counted as promises. */
    private static final long WARM_UP_PROMISES = 20_000;

    private static final Duration STALL = Duration.ofMinutes(2);

    private final Client client;
    private final Decider decider;
    private final Holder holder;
    private final long firstId;
    private long made;

    private PromisesBench(Client client, long seed) {
        this.client = client;
        decider = client.await(client.create("decider", Decider.class, BENCH.blueprint(Decider.Saved.class)));
        holder = client.await(client.create("holder", Holder.class, BENCH.blueprint(Holder.Saved.class, decider)));
        firstId = Mix.of(seed, 0) >>> 40;
    }

    public static Figures run(
            long count, int heapMebibytes, long seed, List<String> javaOptions, Consumer<String> progress) {
        ClusterPlan plan = ClusterPlan.of(1)
                .heapMebibytes(heapMebibytes)
                .javaOptions(Stream.concat(Footprint.javaOptions(heapMebibytes).stream(), javaOptions.stream())
                        .toList());
        progress.accept("starting " + plan.describe());
        try (LocalCluster cluster = LocalCluster.start(plan);
                Client client =
                        Client.connect(cluster.clientOptions(cluster.regions().getFirst()))) {
            BENCH.deploy(client);
            return Nodes.whileAlive(
                    cluster, client, () -> new PromisesBench(client, seed).measure(cluster, count, progress));
        }
    }

    private Figures measure(LocalCluster cluster, long count, Consumer<String> progress) {
        LocalNode node = cluster.nodes().getFirst();
        make(WARM_UP_PROMISES, _ -> {});
        resolveAll(cluster, _ -> {});
        Footprint before = Footprint.of(node);

        long startNanos = System.nanoTime();
        make(count, progress);
        double makingSeconds = secondsSince(startNanos);
        Footprint after = Footprint.of(node);

        progress.accept("killing and restarting the node");
        startNanos = System.nanoTime();
        node.restart();
        long ranEarly = client.await(holder.progress(), Results.PATIENCE).ran() - WARM_UP_PROMISES;
        double restartSeconds = secondsSince(startNanos);

        progress.accept("resolving them all");
        startNanos = System.nanoTime();
        Holder.Progress end = resolveAll(cluster, progress);
        double resolvingSeconds = secondsSince(startNanos);

        double onHeap = (double) (after.heapBytes() - before.heapBytes()) / count;
        double offHeap = (double) (after.residentBytes() - before.residentBytes()) / count;
        Figures figures = new Figures()
                .put("promises", (double) count)
                .put("bytes_per_promise", Math.max(0, onHeap) + Math.max(0, offHeap))
                .put("heap_bytes_per_promise", onHeap)
                .put("off_heap_bytes_per_promise", offHeap)
                .put("disk_bytes_per_promise", (double) (after.diskBytes() - before.diskBytes()) / count)
                .put("made_per_s", count / makingSeconds)
                .put("restart_s", restartSeconds)
                .put("resolved_per_s", count / resolvingSeconds);
        figures.checkEqual(0, ranEarly, "continuations that ran before their promise was resolved");
        figures.checkEqual(made, end.ran(), "continuations that ran");
        figures.checkEqual(0, end.wrong(), "promises with a wrong value");
        figures.checkEqual(
                LongStream.range(firstId, firstId + made).map(Holder::term).sum(),
                end.checksum(),
                "the checksum of the continuations");
        return figures.put("entries_after", (double) Nodes.checkAtRest(cluster, figures));
    }

    private void make(long count, Consumer<String> progress) {
        ArrayDeque<Promise<Void>> batches = new ArrayDeque<>();
        long reportEvery = Math.max(count / 10, LEAST_BETWEEN_REPORTS) / BATCH * BATCH;
        for (long done = 0; done < count; done += BATCH) {
            if (batches.size() == BATCHES_IN_FLIGHT) {
                client.await(batches.remove(), Results.PATIENCE);
            }
            if (done % reportEvery == 0) {
                progress.accept("made " + done + " of " + count + " promises");
            }
            batches.add(holder.hold(firstId + made + done, (int) Math.min(BATCH, count - done)));
        }
        batches.forEach(batch -> client.await(batch, Results.PATIENCE));
        made += count;
    }

    /** A call to the holder would wait behind its continuations, so their progress is read from the kernel's tables. */
    private Holder.Progress resolveAll(LocalCluster cluster, Consumer<String> progress) {
        Promise<Void> resolved = decider.resolveAll();
        AtomicLong told = new AtomicLong(made);
        Supplier<Long> count = () -> {
            long waiting = cluster.censuses().stream()
                    .mapToLong(Census::continuations)
                    .findFirst()
                    .orElse(told.get());
            if (told.get() - waiting >= Math.max(made / 10, LEAST_BETWEEN_REPORTS)) {
                told.set(waiting);
                progress.accept(waiting + " continuations are still waiting");
            }
            return waiting;
        };
        Results.poll(count, waiting -> waiting == 0, STALL);
        client.await(resolved, Results.PATIENCE);
        return client.await(holder.progress(), Results.PATIENCE);
    }

    private static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }
}
