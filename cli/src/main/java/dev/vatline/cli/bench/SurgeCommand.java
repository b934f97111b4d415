package dev.vatline.cli.bench;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.surge.SurgeBench;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "surge", description = "Offer a cluster more calls than it can answer, and watch it recover.")
final class SurgeCommand extends Benchmark {
    @Option(names = "--clients", description = "The calls come from four clients, and not from 32 vats.")
    private boolean fromClients;

    @Option(names = "--factor", paramLabel = "N", description = "How many times the capacity to offer.")
    private double factor = 2;

    @Option(names = "--replicas", paramLabel = "N", description = "1 or 3.")
    private int replicas = 1;

    @Mixin
    private NodeHeap heap = new NodeHeap();

    @Option(names = "--seconds", paramLabel = "N", description = "How long the surge lasts.")
    private int seconds = 30;

    @Override
    Figures measure() {
        requireWithin("--seconds", seconds, 1, 120);
        requireWithin("--factor", factor, 1, 10);
        var settings =
                new SurgeBench.Settings(fromClients, factor, replicas, heap.mebibytes(), Duration.ofSeconds(seconds));
        return SurgeBench.run(settings, javaOptions, this::tell);
    }
}
