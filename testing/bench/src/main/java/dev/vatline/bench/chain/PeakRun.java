package dev.vatline.bench.chain;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The load and the timed chains of {@link ChainBench}, for as long as a script does something to the cluster. */
public final class PeakRun {
    /** Between regions, one way. */
    public static final double DELAY_MILLIS = 40;

    private static final ChainBench.Share SHARE = ChainBench.Share.ALONE;
    private static final int VATS_PER_NODE = 50;
    private static final double CHAINS_PER_SECOND = 20;

    private PeakRun() {}

    /** The usual settings: far chains beside this multiple of the peak. */
    public static ChainBench.Settings farChains(double scale, Duration warmUp, Duration length, long seed) {
        return chains(ChainBench.Shape.FAR, scale, /* keyed= */ false, warmUp, length, seed);
    }

    public static ChainBench.Settings chains(
            ChainBench.Shape shape, double scale, boolean keyed, Duration warmUp, Duration length, long seed) {
        return new ChainBench.Settings(
                shape,
                ChainBench.Load.PEAK,
                scale,
                VATS_PER_NODE,
                CHAINS_PER_SECOND,
                false,
                keyed,
                false,
                DELAY_MILLIS,
                warmUp,
                length,
                seed);
    }

    /**
     * Sets the load up, warms it up and plays the script. It then drains the load and checks every answer.
     *
     * @param region where the client that times the chains is
     * @param settings their length is the longest that the script may take
     * @param script reads the chains' times as they come, and adds its figures
     */
    public static Figures run(
            LocalCluster cluster,
            String region,
            ChainBench.Settings settings,
            Consumer<String> progress,
            BiConsumer<ChainLog, Figures> script) {
        return run(false, OptionalDouble.empty(), cluster, region, settings, progress, script);
    }

    /** As {@link #run}, with a share of the capacity in place of the settings' scale. It measures the capacity first. */
    public static Figures atShareOfCapacity(
            double share,
            LocalCluster cluster,
            String region,
            ChainBench.Settings settings,
            Consumer<String> progress,
            BiConsumer<ChainLog, Figures> script) {
        return run(false, OptionalDouble.of(share), cluster, region, settings, progress, script);
    }

    /** As {@link #run}, from the first region, with vats that the cluster may move. */
    public static Figures movable(
            LocalCluster cluster,
            ChainBench.Settings settings,
            Consumer<String> progress,
            BiConsumer<ChainLog, Figures> script) {
        return run(true, OptionalDouble.empty(), cluster, cluster.regions().getFirst(), settings, progress, script);
    }

    /** Moves the most popular third of a {@link #movable} run's vats into the first kernel of their regions. */
    public static void crowd(Client client) {
        Layout layout = new Layout(client.clusterMap(), SHARE.run(), 0, VATS_PER_NODE, ChainBench.Shape.FAR);
        Plan plan = layout.plan;
        Results.each(
                client,
                layout.stations.subList(0, layout.stations.size() / 3),
                station -> client.frontDesk()
                        .move(Move.to(
                                plan.nameOf(station),
                                layout.kernelOf(plan.station(plan.regionOf(station), 0)),
                                Move.Authority.OPERATOR)));
    }

    private static Figures run(
            boolean isMovable,
            OptionalDouble share,
            LocalCluster cluster,
            String region,
            ChainBench.Settings settings,
            Consumer<String> progress,
            BiConsumer<ChainLog, Figures> script) {
        try (Client client = ChainBench.connect(cluster.clientOptions(region), settings, SHARE)) {
            Figures figures = new Generator(client, settings, SHARE, progress).run(isMovable, share, script);
            return figures.put("entries_after", (double) Nodes.checkAtRest(cluster, figures));
        }
    }
}
