package dev.vatline.cli.bench;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.promises.PromisesBench;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "promises",
        description = "Measure the memory of unresolved promises on one node, restart it, and resolve them all.")
final class PromisesCommand extends Benchmark {
    @Option(names = "--count", paramLabel = "N", description = "Promises, each with one waiting continuation.")
    private long count = 1_000_000;

    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            converter = Size.class,
            defaultValue = "1g",
            description = "The node's heap.")
    private long heapBytes;

    @Override
    Figures measure() {
        requireWithin("--count", count, 1, 1_000_000_000);
        return PromisesBench.run(count, (int) (heapBytes >> 20), seed, javaOptions, this::tell);
    }
}
