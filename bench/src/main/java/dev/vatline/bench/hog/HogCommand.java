package dev.vatline.bench.hog;

import dev.vatline.bench.load.Benchmark;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.NodeHeap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline bench overload hog}. */
@Command(name = "hog", description = "Time other vats while something takes far more than its share.")
public final class HogCommand extends Benchmark {
    @Parameters(paramLabel = "KIND", description = "One of: ${COMPLETION-CANDIDATES}.")
    Kind kind = Kind.HOT;

    @Mixin
    NodeHeap heap = new NodeHeap();

    @Option(names = "--kernels", paramLabel = "N", description = "For each node.")
    int kernels = 1;

    @Option(names = "--replicas", paramLabel = "N", description = "1 on two nodes in two regions, or 3 in one region.")
    int replicas = 1;

    @Option(names = "--delay", paramLabel = "MS", description = "Between regions, one way.")
    double delayMillis = 40;

    @Option(names = "--crash", description = "Kill and restart the last node, a second after the hog starts.")
    boolean crash;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "No round starts after this. With 0: one round, and none to warm up.")
    int seconds = 10;

    @Override
    protected Figures measure() {
        requireWithin("--seconds", seconds, 0, 3600);
        requireWithin("--delay", delayMillis, 0, 1000);
        return HogBench.run(this);
    }
}
