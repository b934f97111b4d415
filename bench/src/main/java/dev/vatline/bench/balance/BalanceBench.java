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
import java.util.Locale;
import java.util.OptionalLong;

/** Makes the load uneven under the peak mix, and times chains while the cluster evens it. */
final class BalanceBench {
    /** What makes it uneven. */
    enum Change {
        SLOW,
        HOT,
        GROW
    }

    private static final double SLOW_SHARE = 0.25;

    /** A slow node is settled when, for {@link #PERIOD}, nearly all chains are within this, or within the p99 before. */
    private static final double TARGET_MILLIS = 506;

    /** The load is even when the busiest node is within this factor of the mean, in turns and in processor time. */
    private static final double EVEN_FACTOR = 1.25;

    private static final Duration GAP = Duration.ofSeconds(5);
    private static final int GAPS_PER_PERIOD = 3;
    private static final Duration PERIOD = GAP.multipliedBy(GAPS_PER_PERIOD);

    private final BalanceCommand command;
    private final LocalCluster cluster;
    private OptionalLong evenSinceNanos = OptionalLong.empty();

    private BalanceBench(BalanceCommand command, LocalCluster cluster) {
        this.command = command;
        this.cluster = cluster;
    }

    static Figures run(BalanceCommand command) {
        ClusterPlan plan = ChainBench.plan(command.nodes, Conditions.NONE.withDelayMillis(PeakRun.DELAY_MILLIS))
                .settings("[tuning]\nbalance = " + !command.unbalanced + "\n");
        if (command.change == Change.GROW) {
            ClusterPlan.of(2 * command.nodes).check();
        }
        ChainBench.Settings load = PeakRun.farChains(
                command.scale,
                Duration.ofSeconds(command.warmUpSeconds),
                command.length().plus(PERIOD),
                command.seed);
        try (LocalCluster cluster = command.start(plan)) {
            return PeakRun.movable(cluster, load, command::tell, new BalanceBench(command, cluster)::play);
        }
    }

    private void play(ChainLog chains, Figures figures) {
        try (Client client = Client.connect(cluster.operatorOptions())) {
            if (command.change == Change.HOT) {
                command.tell("moving the busiest vats into one kernel of each region");
                PeakRun.crowd(client);
            }
            long crowdedNanos = System.nanoTime();
            OpenLoop.sleep(command.change == Change.HOT ? GAP : Duration.ZERO);
            LoadWatch watch = new LoadWatch(cluster, client);
            long startNanos = System.nanoTime();
            long startMillis = System.currentTimeMillis();
            watch.read();
            watch(watch, PERIOD);
            long calmEndNanos = System.nanoTime();
            LoadWatch.Period before = watch.last(GAPS_PER_PERIOD);
            long changedNanos = command.change == Change.HOT ? crowdedNanos : calmEndNanos;
            change();
            evenSinceNanos = OptionalLong.empty();
            watch(watch, command.length().minusNanos(System.nanoTime() - changedNanos));
            LoadWatch.Period after = watch.last(GAPS_PER_PERIOD);
            long endNanos = System.nanoTime();
            // The chains that began last have yet to end.
            OpenLoop.sleep(Duration.ofSeconds(1));

            double beforeMillis = chains.between(startNanos, calmEndNanos).millisAt(99);
            Latencies last = chains.between(after.startNanos(), endNanos);
            OptionalLong settledNanos = command.change == Change.SLOW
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
                    .forEach(move -> command.tell(describe(move, startMillis)));
        }
    }

    private void change() {
        if (command.change == Change.SLOW) {
            // Every timed chain starts in the second region.
            LocalNode node = cluster.nodesIn(cluster.regions().get(1)).getFirst();
            command.tell("slowing " + node.name() + " to a quarter of its speed");
            node.slowTo(SLOW_SHARE);
        } else if (command.change == Change.GROW) {
            command.tell("adding " + command.nodes + " nodes");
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
            command.tell(String.format(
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
