package dev.vatline.bench.fault;

import dev.vatline.bench.chain.ChainBench;
import dev.vatline.bench.chain.ChainLog;
import dev.vatline.bench.chain.PeakRun;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.bench.load.Terms;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.Inspector;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.node.admin.Health;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One fault strikes a cluster with default settings, under the peak load. Chains are timed before, during and after it. */
public final class FaultBench {
    /**
     * What to run.
     *
     * @param scale multiplies the peak load
     * @param keyed whether each chain has an idempotency key, in a named session
     * @param length how long the fault lasts
     */
    public record Settings(
            Mishap mishap,
            ChainBench.Shape shape,
            double scale,
            boolean keyed,
            Duration warmUp,
            Duration length,
            long seed) {}

    /** Chains go on for this long once every node has its leads back, since it may run cold code for them. */
    static final Duration AFTERMATH = Duration.ofSeconds(3);

    /** A chain that started this long before the fault may be under way when it strikes. */
    private static final Duration UNDER_WAY = Duration.ofSeconds(2);

    private static final Duration SLOW = Duration.ofMillis(250);

    /** When each part of a run began. */
    private record Course(ChainLog chains, long calmNanos, long faultNanos, long healNanos) {}

    private final Settings settings;
    private final LocalCluster cluster;
    private final Consumer<String> progress;

    private FaultBench(Settings settings, LocalCluster cluster, Consumer<String> progress) {
        this.settings = settings;
        this.cluster = cluster;
        this.progress = progress;
    }

    public static Figures run(Settings settings, ClusterPlan plan, Consumer<String> progress) {
        progress.accept("starting " + plan.describe());
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            return new FaultBench(settings, cluster, progress).run();
        }
    }

    private Figures run() {
        Duration longest =
                Results.PATIENCE.multipliedBy(cluster.nodes().size() + 2L).plus(settings.length);
        var load =
                PeakRun.chains(settings.shape, settings.scale, settings.keyed, settings.warmUp, longest, settings.seed);
        var played = new CompletableFuture<Course>();
        // From the last region, far and near chains start in the victim's.
        Figures figures = PeakRun.run(
                cluster,
                cluster.regions().getLast(),
                load,
                progress,
                (chains, found) -> played.complete(play(chains, found)));

        // Only now has every chain ended or failed.
        Course course = played.join();
        long metNanos = course.faultNanos - UNDER_WAY.toNanos();
        Latencies before = course.chains.overFloorBetween(course.calmNanos, metNanos);
        Latencies during = course.chains.overFloorBetween(metNanos, course.healNanos);
        Latencies after = course.chains.overFloorBetween(course.healNanos, System.nanoTime());
        return figures.put("chains", (double) during.count())
                .put("worst_over_floor_ms", during.millisAt(100))
                .put("slow_chains", (double) during.countOver(SLOW))
                .put("before_over_floor_ms", before.millisAt(100))
                .put("after_over_floor_ms", after.millisAt(100));
    }

    private Course play(ChainLog chains, Figures figures) {
        long calmNanos = System.nanoTime();
        OpenLoop.sleep(settings.length.dividedBy(3).plus(UNDER_WAY));
        Cast cast = Cast.of(cluster, settings.mishap);
        try (Inspector witness = cluster.inspectorAt(cast.witness())) {
            Striker striker = new Striker(cluster, cast, witness, figures);
            Terms terms = new Terms();
            terms.note(witness.health());
            progress.accept(settings.mishap + " begins, with the busiest account on "
                    + cast.victim().name());

            long faultNanos = System.nanoTime();
            LeadWatch watch = new LeadWatch(witness, cluster.nodes().indexOf(cast.victim()));
            try (watch) {
                striker.inflict(settings.mishap, settings.length);
            }
            Health struck = witness.health();
            terms.note(struck);
            figures.put("elections", terms.elections())
                    .put("lead_moved_s", watch.movedSeconds())
                    .put(
                            "stopped_kernels",
                            cluster.nodes().size() - struck.terms().size());

            progress.accept("ending the fault");
            long healNanos = System.nanoTime();
            striker.heal(settings.mishap);
            cluster.awaitHealthy(Results.PATIENCE);
            OpenLoop.sleep(AFTERMATH);
            return new Course(chains, calmNanos, faultNanos, healNanos);
        }
    }
}
