package dev.vatline.bench.promises;

import dev.vatline.bench.load.Benchmark;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Size;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code vatline bench promises}. */
@Command(
        name = "promises",
        description = "Measure the memory of unresolved promises on one node, restart it, and resolve them all.")
public final class PromisesCommand extends Benchmark {
    @Option(names = "--count", paramLabel = "N", description = "Promises, each with one waiting continuation.")
    long count = 1_000_000;

    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            converter = Size.class,
            defaultValue = "1g",
            description = "The node's heap.")
    long heapBytes;

    @Override
    protected Figures measure() {
        requireWithin("--count", count, 1, 1_000_000_000);
        return PromisesBench.run(this);
    }
}
