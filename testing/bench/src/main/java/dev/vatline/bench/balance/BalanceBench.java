package dev.vatline.bench.balance;

import dev.vatline.bench.chain.ChainBench;
import dev.vatline.bench.chain.ChainLog;
import dev.vatline.bench.chain.PeakRun;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.node.load.ListedMove;
import dev.vatline.platform.inject.Conditions;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Makes the load uneven under the peak mix, and times chains while the cluster evens it. */
public final class BalanceBench {
    /** What makes it uneven. */
    public enum Change {
        SLOW,
        HOT,
        GROW
    }

    /**
     * What to run.
     *
     * @param scale multiplies the peak load of the nodes that the cluster starts with
     * @param length how long to go on after the change
     * @param balances false leaves everything where it is, for comparison
     */
    public record Settings(
            Change change, int nodes, double scale, Duration warmUp, Duration length, boolean balances, long seed) {}

    private static final double SLOW_SHARE = 0.25;

    /** A slow node is settled when, for {@link #PERIOD}, nearly all chains are within this, or within the p99 before. */
    private static final double TARGET_MILLIS = 506;

    /** The load is even when the busiest node is within this factor of the mean, in turns and in processor time. */
    private static final double EVEN_FACTOR = 1.25;

    private static final Duration GAP = Duration.ofSeconds(5);
    private static final int GAPS_PER_PERIOD = 3;
    private static final Duration PERIOD = GAP.multipliedBy(GAPS_PER_PERIOD);

    private final Settings settings;
    private final LocalCluster cluster;
    private final Consumer<String> progress;
    private OptionalLong evenSinceNanos = OptionalLong.empty();

    private BalanceBench(Settings settings, LocalCluster cluster, Consumer<String> progress) {
        this.settings = settings;
        this.cluster = cluster;
        this.progress = progress;
    }

    public static Figures run(Settings settings, List<String> javaOptions, Consumer<String> progress) {
        ClusterPlan plan = ChainBench.plan(settings.nodes, Conditions.NONE.withDelayMillis(PeakRun.DELAY_MILLIS))
                .settings("[tuning]\nbalance = " + settings.balances + "\n")
                .javaOptions(javaOptions);
        if (settings.change == Change.GROW) {
            ClusterPlan.of(2 * settings.nodes).check();
            if (plan.replicas() == 1) {
                // A new cluster with one replica never gains a node.
                plan.replicas(3).spread(true);
            }
        }
        progress.accept("starting " + plan.describe());
        ChainBench.Settings load =
                PeakRun.farChains(settings.scale, settings.warmUp, settings.length.plus(PERIOD), settings.seed);
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            return PeakRun.movable(cluster, load, progress, new BalanceBench(settings, cluster, progress)::play);
        }
    }

    private void play(ChainLog chains, Figures figures) {
        try (Client client = Client.connect(cluster.operatorOptions())) {
            if (settings.change == Change.HOT) {
                progress.accept("moving the busiest vats into one kernel of each region");
                PeakRun.crowd(client);
            }
            long crowdedNanos = System.nanoTime();
            OpenLoop.sleep(settings.change == Change.HOT ? GAP : Duration.ZERO);
            LoadWatch watch = new LoadWatch(cluster, client);
            long startNanos = System.nanoTime();
            long startMillis = System.currentTimeMillis();
            watch.read();
            watch(watch, PERIOD);
            long calmEndNanos = System.nanoTime();
            LoadWatch.Period before = watch.last(GAPS_PER_PERIOD);
            long changedNanos = settings.change == Change.HOT ? crowdedNanos : calmEndNanos;
            change();
            evenSinceNanos = OptionalLong.empty();
            watch(watch, settings.length.minusNanos(System.nanoTime() - changedNanos));
            LoadWatch.Period after = watch.last(GAPS_PER_PERIOD);
            long endNanos = System.nanoTime();
            // The chains that began last have yet to end.
            OpenLoop.sleep(Duration.ofSeconds(1));

            double beforeMillis = chains.between(startNanos, calmEndNanos).millisAt(99);
            Latencies last = chains.between(after.startNanos(), endNanos);
            OptionalLong settledNanos = settings.change == Change.SLOW
                    ? chains.usualSince(changedNanos, Math.max(TARGET_MILLIS, beforeMillis), PERIOD)
                    : evenSinceNanos;
            Latencies changing = chains.between(calmEndNanos, endNanos);
            figures.put("p99_before_ms", beforeMillis)
                    .put("p99_changing_ms", changing.millisAt(99))
                    .put("p99_after_ms", last.millisAt(99))
                    .put("settled_s", ChainLog.secondsBetween(changedNanos, settledNanos))
                    .put("vats_moved", (double) watch.vatsMoved())
                    .put("worst_pause_ms", changing.millisAt(100) - last.millisAt(50))
                    .put("turns_over_mean_before", before.turns().unevenness())
                    .put("turns_over_mean_after", after.turns().unevenness())
                    .put("cpu_over_mean_before", before.cpuNanos().unevenness())
                    .put("cpu_over_mean_after", after.cpuNanos().unevenness())
                    .put(
                            "busiest_turns_gain",
                            before.turns().busiest() / after.turns().busiest());
            cluster.health().moves().reversed().stream()
                    .filter(move -> move.atMillis() >= startMillis)
                    .forEach(move -> progress.accept(describe(move, startMillis)));
        }
    }

    private void change() {
        if (settings.change == Change.SLOW) {
            // Every timed chain starts in the second region.
            LocalNode node = cluster.nodes().stream()
                    .filter(each -> each.region().equals(cluster.regions().get(1)))
                    .findFirst()
                    .orElseThrow();
            progress.accept("slowing " + node.name() + " to a quarter of its speed");
            node.slowTo(SLOW_SHARE);
        } else if (settings.change == Change.GROW) {
            progress.accept("adding " + settings.nodes + " nodes");
            cluster.grow(cluster.nodes().stream().map(LocalNode::region).toList());
        }
    }

    private void watch(LoadWatch watch, Duration length) {
        for (long gap = 0; gap < Math.max(1, Math.round((double) length.toNanos() / GAP.toNanos())); gap++) {
            OpenLoop.sleep(GAP);
            watch.read();
            LoadWatch.Period period = watch.last(GAPS_PER_PERIOD);
            boolean isEven =
                    Math.max(period.turns().unevenness(), period.cpuNanos().unevenness()) <= EVEN_FACTOR;
            evenSinceNanos =
                    isEven ? OptionalLong.of(evenSinceNanos.orElse(period.startNanos())) : OptionalLong.empty();
            progress.accept(String.format(
                    Locale.ROOT,
                    "the busiest node has %.2f times the mean in turns and %.2f in processor time; %d vats moved",
                    period.turns().unevenness(),
                    period.cpuNanos().unevenness(),
                    watch.vatsMoved()));
        }
    }

    private static String describe(ListedMove move, long startMillis) {
        return "at " + (move.atMillis() - startMillis) / 1000 + " s, moved " + move.describe();
    }
}
