package dev.vatline.bench.chain;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Nodes;
import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import java.util.OptionalDouble;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The load and the timed chains of {@link ChainBench}, for as long as a script does something to the cluster. */
public final class PeakRun {
    private PeakRun() {}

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
        return run(OptionalDouble.empty(), cluster, region, settings, progress, script);
    }

    /** As {@link #run}, with a share of the capacity in place of the settings' scale. It measures the capacity first. */
    public static Figures atShareOfCapacity(
            double share,
            LocalCluster cluster,
            String region,
            ChainBench.Settings settings,
            Consumer<String> progress,
            BiConsumer<ChainLog, Figures> script) {
        return run(OptionalDouble.of(share), cluster, region, settings, progress, script);
    }

    private static Figures run(
            OptionalDouble share,
            LocalCluster cluster,
            String region,
            ChainBench.Settings settings,
            Consumer<String> progress,
            BiConsumer<ChainLog, Figures> script) {
        try (Client client = Client.connect(cluster.clientOptions(region))) {
            Figures figures =
                    new Generator(client, settings, new ChainBench.Share("local", 0, 1), progress).run(share, script);
            return figures.put("entries_after", (double) Nodes.checkAtRest(cluster, figures));
        }
    }
}
