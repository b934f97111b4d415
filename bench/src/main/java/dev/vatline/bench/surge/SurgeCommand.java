package dev.vatline.bench.surge;

import dev.vatline.bench.load.Benchmark;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.NodeHeap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code vatline bench overload surge}. */
@Command(name = "surge", description = "Offer a cluster more calls than it can answer, and watch it recover.")
public final class SurgeCommand extends Benchmark {
    @Option(names = "--clients", description = "The calls come from four clients, and not from 32 vats.")
    boolean fromClients;

    @Option(names = "--factor", paramLabel = "N", description = "How many times the capacity to offer.")
    double factor = 2;

    @Option(names = "--replicas", paramLabel = "N", description = "1 or 3.")
    int replicas = 1;

    @Mixin
    NodeHeap heap = new NodeHeap();

    @Option(names = "--seconds", paramLabel = "N", description = "How long the surge lasts.")
    int seconds = 30;

    @Override
    protected Figures measure() {
        requireWithin("--seconds", seconds, 1, 120);
        requireWithin("--factor", factor, 1, 10);
        return SurgeBench.run(this);
    }
}
