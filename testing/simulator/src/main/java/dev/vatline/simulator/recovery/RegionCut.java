package dev.vatline.simulator.recovery;

import dev.vatline.log.LogTuning;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.peer.Crowding;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.network.SimulatedNetwork;
import dev.vatline.simulator.recovery.HotLoad.Sample;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the hottest account's region off under load, heals it, and times the recovery. In a cluster of fewer than 600 the
 * hot kernel's machines are slower, so that they are just as busy.
 */
public final class RegionCut {
    private static final int FULL_SIZE = 600;
    private static final List<String> HOT_NODES = List.of("east-0", "east-1", "east-2");

    /** Simulated disks are in the heap, so the quiet nodes keep little log. */
    private static final LogTuning SHORT_LOGS = new LogTuning(4 << 20, 192 << 10, 64 << 10, 64 << 10, 256 << 10);

    private static final int WARM_UP_SECONDS = 4;
    private static final int QUIET_SECONDS = 10;

    /** Times are usual again once they have stayed within this of the quiet p99, for {@link #STEADY_SECONDS}. */
    private static final long SLACK_NANOS = 200_000_000;

    private static final int STEADY_SECONDS = 5;
    private static final long SECOND = 1_000_000_000;

    /**
     * What to run.
     *
     * @param slowness how many times as long as {@link Costs#TWO_CORES} the machines take
     * @param patience how long after the heal to wait for usual times
     * @param destroysHotNode whether the hot kernel's machine is destroyed at the heal
     */
    public record Options(
            long seed, int nodes, double slowness, Duration cut, Duration patience, boolean destroysHotNode) {}

    /**
     * What came of it.
     *
     * @param farP99Ms before the cut, on a floor of 440
     * @param hotP99Ms of calls to the hot account before the cut, on a floor of 80
     * @param recoveryS from the heal to usual times, or null if they did not come
     * @param elections terms that kernels went through, from the cut on
     * @param wrong answers. They are all checked only after a recovery.
     */
    public record Result(
            double farP99Ms, double hotP99Ms, @Nullable Double recoveryS, int elections, long wrong) {}

    private final Options options;
    private final Consumer<String> progress;
    private final World world;
    private final HotLoad load;
    private final Map<Integer, Integer> terms = new HashMap<>();

    private RegionCut(Options options, Consumer<String> progress) {
        this.options = options;
        this.progress = progress;
        double scale = (double) FULL_SIZE / options.nodes;
        Crowding.Threshold crowd = Crowding.Threshold.DEFAULT;
        world = World.plan()
                .seed(options.seed)
                .nodesPerRegion(options.nodes / 3)
                .delays(Duration.ofNanos(500_000), Duration.ofMillis(40))
                .syncTimes(Duration.ofNanos(200_000), Duration.ofNanos(500_000))
                .logTuningByNode(name -> HOT_NODES.contains(name) ? LogTuning.DEFAULT : SHORT_LOGS)
                .costsByNode(
                        name -> Costs.TWO_CORES.slowerBy(options.slowness * (HOT_NODES.contains(name) ? scale : 1)))
                .tuning(Tuning.DEFAULT.with(
                        new Crowding.Threshold((int) (crowd.packets() / scale), (int) (crowd.nodes() / scale))))
                .start();
        load = new HotLoad(world, scale);
    }

    /** Gives {@code progress} a line for each simulated second. */
    public static Result run(Options options, Consumer<String> progress) {
        return new RegionCut(options, progress).run();
    }

    private Result run() {
        load.start();
        pass("warm", WARM_UP_SECONDS);
        long quietNanos = world.nowNanos();
        pass("quiet", QUIET_SECONDS);
        List<Sample> quiet = load.samples.stream()
                .filter(sample -> sample.startNanos >= quietNanos && sample.startNanos < world.nowNanos() - SECOND)
                .toList();
        long farNanos = p99(quiet, true);
        long hotNanos = p99(quiet, false);
        int termsBefore = countTerms();

        SimulatedNode hot = world.leaderOf(0);
        SimulatedNetwork.Cut cut = world.isolate(hot.host().region());
        pass("cut", options.cut.toSeconds());
        cut.mend();
        if (options.destroysHotNode) {
            hot.destroy();
        }
        long healNanos = world.nowNanos();
        Double recovery = null;
        for (long second = 0; recovery == null && second < options.patience.toSeconds(); second++) {
            pass("healed", 1);
            long lastLateNanos = load.samples.stream()
                    .filter(sample -> isLate(sample, (sample.isChain ? farNanos : hotNanos) + SLACK_NANOS))
                    .mapToLong(sample -> sample.startNanos)
                    .reduce(healNanos, Math::max);
            recovery = world.nowNanos() - lastLateNanos > STEADY_SECONDS * SECOND
                    ? Double.valueOf((double) (lastLateNanos - healNanos) / SECOND)
                    : null;
        }
        int elections = countTerms() - termsBefore;
        return new Result(farNanos / 1e6, hotNanos / 1e6, recovery, elections, recovery == null ? 0 : load.finish());
    }

    private boolean isLate(Sample sample, long usualNanos) {
        return Math.min(sample.nanos, world.nowNanos() - sample.startNanos) > usualNanos;
    }

    private void pass(String phase, long seconds) {
        for (long second = 0; second < seconds; second++) {
            List<SimulatedNode> watched = HOT_NODES.stream().map(world::node).toList();
            long[] spent = watched.stream()
                    .mapToLong(node -> node.host().processor().spentNanos())
                    .toArray();
            long packets = packetsSent();
            world.run(Duration.ofSeconds(1));
            StringBuilder busy = new StringBuilder();
            for (int rank = 0; rank < spent.length; rank++) {
                long nanos = watched.get(rank).host().processor().spentNanos() - spent[rank];
                busy.append(String.format(Locale.ROOT, " %.2f", (double) nanos / SECOND));
            }
            countTerms();
            progress.accept(String.format(
                    Locale.ROOT,
                    "%3d s %-6s hot kernel: term %d, cores%s; cluster: %d packets, %d requests open",
                    world.nowNanos() / SECOND,
                    phase,
                    terms.get(0),
                    busy,
                    packetsSent() - packets,
                    load.samples.stream()
                            .filter(sample -> sample.nanos == Long.MAX_VALUE)
                            .count()));
        }
    }

    private long packetsSent() {
        return world.nodes().stream()
                .mapToLong(node -> node.host().packetsSent())
                .sum();
    }

    /** The map's own group is left out, since the cut takes its leader away. */
    private int countTerms() {
        for (SimulatedNode node : world.nodes()) {
            for (ReplicaReport replica : node.replicas()) {
                if (replica.group() != ClusterMetadata.KEEPERS) {
                    terms.merge(replica.group(), replica.term(), Math::max);
                }
            }
        }
        return terms.values().stream().mapToInt(Integer::intValue).sum();
    }

    private static long p99(List<Sample> samples, boolean ofChains) {
        long[] nanos = samples.stream()
                .filter(sample -> sample.isChain == ofChains)
                .mapToLong(sample -> sample.nanos)
                .sorted()
                .toArray();
        return nanos[nanos.length * 99 / 100];
    }
}
