package dev.vatline.cli.bench;

import dev.vatline.bench.hog.HogBench;
import dev.vatline.bench.hog.Kind;
import dev.vatline.bench.load.Figures;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "hog", description = "Time other vats while something takes far more than its share.")
final class HogCommand extends Benchmark {
    @Parameters(paramLabel = "KIND", description = "One of: ${COMPLETION-CANDIDATES}.")
    private Kind kind = Kind.HOT;

    @Mixin
    private NodeHeap heap = new NodeHeap();

    @Option(names = "--kernels", paramLabel = "N", description = "For each node.")
    private int kernels = 1;

    @Option(names = "--replicas", paramLabel = "N", description = "1 on two nodes in two regions, or 3 in one region.")
    private int replicas = 1;

    @Option(names = "--delay", paramLabel = "MS", description = "Between regions, one way.")
    private double delayMillis = 40;

    @Option(names = "--crash", description = "Kill and restart the last node, a second after the hog starts.")
    private boolean crash;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "No round starts after this. With 0: one round, and none to warm up.")
    private int seconds = 10;

    @Override
    Figures measure() {
        requireWithin("--seconds", seconds, 0, 3600);
        requireWithin("--delay", delayMillis, 0, 1000);
        var settings = new HogBench.Settings(
                kind, heap.mebibytes(), kernels, replicas, delayMillis, Duration.ofSeconds(seconds), crash, seed);
        return HogBench.run(settings, javaOptions, this::tell);
    }
}
