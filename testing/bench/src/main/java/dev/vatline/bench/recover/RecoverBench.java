package dev.vatline.bench.recover;

import dev.vatline.bench.chain.ChainBench;
import dev.vatline.bench.chain.ChainLog;
import dev.vatline.bench.chain.PeakRun;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.platform.inject.Conditions;
import dev.vatline.platform.inject.Rule;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** One fault strikes the node or the region of the hottest account, under the peak mix. Chains are timed throughout. */
public final class RecoverBench {
    /** What happens to it. */
    public enum Trouble {
        CUT,
        SQUEEZE,
        CLIENTS
    }

    /**
     * What to run.
     *
     * @param keyed whether each chain has an idempotency key, in a named session
     * @param scale multiplies the peak load. With none, the load is a little over half of the cluster's measured capacity.
     * @param clients how many have their sessions on the node, for {@link Trouble#CLIENTS}
     * @param patience how long to wait for the usual times
     */
    public record Settings(
            Trouble trouble,
            boolean keyed,
            OptionalDouble scale,
            int clients,
            Duration warmUp,
            Duration patience,
            long seed) {}

    /** The most popular account is in the first kernel. */
    private static final int HOT_KERNEL = 0;

    /** The node must work its backlog off itself. Moving work away from it has a benchmark of its own. */
    private static final String FIXED_PLACEMENT = "balance = false";

    private static final double SHARE_OF_CAPACITY = 0.55;

    private static final Duration CALM = Duration.ofSeconds(15);
    private static final Duration CUT = Duration.ofSeconds(30);
    private static final Duration SQUEEZE = Duration.ofSeconds(20);

    /** A squeezed node runs for this share of the time. */
    private static final double SQUEEZED_SHARE = 0.1;

    /** Chains have their usual times when, for this long, nearly all are within this factor of the p99 before the fault. */
    private static final Duration LASTING = Duration.ofSeconds(5);

    private static final double USUAL_FACTOR = 1.2;

    private final Settings settings;
    private final LocalCluster cluster;
    private final Consumer<String> progress;
    private final LocalNode victim;

    private RecoverBench(Settings settings, LocalCluster cluster, Consumer<String> progress) {
        this.settings = settings;
        this.cluster = cluster;
        this.progress = progress;
        victim = cluster.leaderOf(HOT_KERNEL);
    }

    public static Figures run(Settings settings, ClusterPlan plan, Consumer<String> progress) {
        plan.tune(FIXED_PLACEMENT);
        progress.accept("starting " + plan.describe());
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            return new RecoverBench(settings, cluster, progress).run();
        }
    }

    private Figures run() {
        var load = PeakRun.chains(
                ChainBench.Shape.FAR,
                settings.scale.orElse(1),
                settings.keyed,
                settings.warmUp,
                CALM.plus(CUT).plus(settings.patience),
                settings.seed);
        // From here, every chain starts in the victim's region.
        String region = cluster.regions().getLast();
        return settings.scale.isPresent()
                ? PeakRun.run(cluster, region, load, progress, this::play)
                : PeakRun.atShareOfCapacity(SHARE_OF_CAPACITY, cluster, region, load, progress, this::play);
    }

    private void play(ChainLog chains, Figures figures) {
        int clients = settings.trouble == Trouble.CLIENTS ? settings.clients : 0;
        try (Callers callers = new Callers(cluster.clientOptions(victim.region()), HOT_KERNEL, clients);
                NodeWatch watch = new NodeWatch(cluster, victim)) {
            long calmNanos = System.nanoTime();
            OpenLoop.sleep(CALM);
            long faultNanos = System.nanoTime();
            double usualMillis = chains.between(calmNanos, faultNanos).millisAt(99);
            strike();
            long healedNanos = System.nanoTime();
            progress.accept("waiting for the usual times");
            OptionalLong usualNanos = awaitUsual(chains, watch, healedNanos, USUAL_FACTOR * usualMillis);
            long endNanos = usualNanos.orElse(System.nanoTime());

            double turnsBefore = watch.turnsPerSecond(calmNanos, faultNanos);
            figures.put("p99_before_ms", usualMillis)
                    .put("turns_before_per_s", turnsBefore)
                    .put("recovery_s", ChainLog.secondsBetween(healedNanos, usualNanos))
                    .put("rejoin_s", ChainLog.secondsBetween(healedNanos, watch.readySince(healedNanos)))
                    .put("leading_s", ChainLog.secondsBetween(healedNanos, watch.leadingSince(healedNanos)))
                    .put("elections", (double) watch.elections())
                    .put("backlog_goodput_share", watch.turnsPerSecond(healedNanos, endNanos) / turnsBefore)
                    .put("worst_ms", chains.between(faultNanos, endNanos).millisAt(100));
            callers.finish(figures);
        }
    }

    private void strike() {
        switch (settings.trouble) {
            case CUT -> {
                progress.accept("cutting " + victim.region() + " off for " + CUT.toSeconds() + " s");
                Conditions usual = cluster.conditions();
                cluster.setConditions(usual.withPartition(victim.region(), Rule.ELSEWHERE));
                OpenLoop.sleep(CUT);
                cluster.setConditions(usual);
            }
            case SQUEEZE -> {
                progress.accept("starving " + victim.name() + " for " + SQUEEZE.toSeconds() + " s");
                victim.slowTo(SQUEEZED_SHARE);
                OpenLoop.sleep(SQUEEZE);
                victim.resume();
            }
            case CLIENTS -> {
                progress.accept("restarting " + victim.name());
                victim.restart();
            }
        }
    }

    /** A node that rejoins takes its kernel back, so the chains before that say nothing of its recovery. */
    private OptionalLong awaitUsual(ChainLog chains, NodeWatch watch, long healedNanos, double usualMillis) {
        OptionalLong usualNanos = OptionalLong.empty();
        while (usualNanos.isEmpty() && System.nanoTime() - healedNanos < settings.patience.toNanos()) {
            OpenLoop.sleep(Duration.ofSeconds(1));
            OptionalLong leadingNanos = watch.leadingSince(healedNanos);
            if (leadingNanos.isPresent()) {
                usualNanos = chains.usualSince(leadingNanos.getAsLong(), usualMillis, LASTING);
            }
        }
        return usualNanos;
    }
}
