package dev.vatline.bench.move;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.platform.inject.Conditions;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Moves a large vat back and forth while it and a neighbour in each of the two kernels are called at a steady rate. */
public final class MoveBench {
    /** What to run. */
    public record Settings(int mebibytes, int moves, boolean isSpread, long seed) {}

    private static final int CALLS_PER_SECOND = 500;
    private static final int ROWS_PER_TURN = 1024;
    private static final int REGION_DELAY_MILLIS = 40;
    private static final Duration WARM_UP = Duration.ofSeconds(15);
    private static final Duration CALM = Duration.ofSeconds(10);

    /** The last calls that a move delays are those that still take the old way. */
    private static final Duration AFTERMATH = Duration.ofSeconds(2);

    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /** The times of calls to the vat that moves, and to the others. */
    private record Times(Latencies own, Latencies others) {
        Times() {
            this(new Latencies(), new Latencies());
        }
    }

    private final Settings settings;
    private final Client client;
    private final int rows;
    private final Depot large;
    private final List<Depot> neighbours;
    private final AtomicLong wrongAnswers = new AtomicLong();
    private volatile Times times = new Times();
    private volatile boolean isOver;
    private long writes;

    private MoveBench(Settings settings, Client client) {
        this.settings = settings;
        this.client = client;
        rows = settings.mebibytes * ((1 << 20) / Depot.ROW_BYTES);
        large = depot("large", 1, rows);
        neighbours = List.of(depot("source", 1, 1), depot("target", 2, 1));
    }

    public static Figures run(Settings settings, List<String> javaOptions, Consumer<String> progress) {
        ClusterPlan plan = ClusterPlan.of(3)
                .regions(settings.isSpread ? 3 : 1)
                .replicas(3)
                .spread(settings.isSpread)
                .conditions(Conditions.NONE.withDelayMillis(settings.isSpread ? REGION_DELAY_MILLIS : 0))
                .settings("[tuning]\nbalance = false\n")
                .javaOptions(javaOptions);
        progress.accept("starting " + plan.describe());
        try (LocalCluster cluster = LocalCluster.start(plan);
                Client client = Client.connect(
                        cluster.clientOptions(cluster.regions().getFirst()).onKernel(0))) {
            BENCH.deploy(client);
            progress.accept("saving " + settings.mebibytes + " MiB");
            return new MoveBench(settings, client).measure(progress);
        }
    }

    private Figures measure(Consumer<String> progress) {
        CompletableFuture<Void> load = CompletableFuture.runAsync(this::call);
        OpenLoop.sleep(WARM_UP);
        Times calm = new Times();
        times = calm;
        OpenLoop.sleep(CALM);
        Times moving = new Times();
        times = moving;
        long slowestNanos = 0;
        for (int move = 1; move <= settings.moves; move++) {
            long startNanos = System.nanoTime();
            client.await(client.frontDesk().move(Move.to("large", 1 + move % 2, Move.Authority.FORCED)), PATIENCE);
            long tookNanos = System.nanoTime() - startNanos;
            slowestNanos = Math.max(slowestNanos, tookNanos);
            OpenLoop.sleep(AFTERMATH);
            progress.accept("move %d took %.1f s; the slowest call so far took %.0f ms"
                    .formatted(move, tookNanos / 1e9, moving.own.millisAt(100)));
        }
        isOver = true;
        load.join();
        Figures figures = new Figures();
        figures.checkEqual(writes, savedWrites(), "writes in the table");
        figures.checkEqual(0, wrongAnswers.get(), "answers that failed or were out of order");
        return figures.put("slowest_move_s", slowestNanos / 1e9)
                .put("p50_before_ms", calm.own.millisAt(50))
                .put("p99_before_ms", calm.own.millisAt(99))
                .put("worst_before_ms", calm.own.millisAt(100))
                .put("p99_moving_ms", moving.own.millisAt(99))
                .put("worst_pause_ms", moving.own.millisAt(100) - calm.own.millisAt(50))
                .put("others_p99_before_ms", calm.others.millisAt(99))
                .put("others_p99_moving_ms", moving.others.millisAt(99));
    }

    private void call() {
        SplittableRandom random = new SplittableRandom(settings.seed);
        OpenLoop.run(CALLS_PER_SECOND, Long.MAX_VALUE, () -> isOver, (number, scheduledNanos) -> {
            write(large, random.nextInt(rows), writes++, times.own, scheduledNanos);
            write(neighbours.get((int) (number % 2)), 0, number / 2, times.others, scheduledNanos);
        });
    }

    private void write(Depot depot, int row, long expected, Latencies latencies, long scheduledNanos) {
        var _ = client.future(depot.write(row)).whenComplete((before, failure) -> {
            latencies.record(System.nanoTime() - scheduledNanos);
            wrongAnswers.addAndGet(failure == null && before == expected ? 0 : 1);
        });
    }

    private long savedWrites() {
        long total = 0;
        for (int from = 0; from < rows; from += ROWS_PER_TURN) {
            total += client.await(large.writesIn(from, from + ROWS_PER_TURN), PATIENCE);
        }
        return total;
    }

    private Depot depot(String name, int kernel, int size) {
        Depot depot = client.await(client.create(
                name, Depot.class, BENCH.blueprint(Depot.Saved.class).onKernel(kernel)));
        for (int from = 0; from < size; from += ROWS_PER_TURN) {
            client.await(depot.fill(from, Math.min(size, from + ROWS_PER_TURN)), PATIENCE);
        }
        return depot;
    }
}
