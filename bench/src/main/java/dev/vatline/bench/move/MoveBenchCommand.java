package dev.vatline.bench.move;

import dev.vatline.bench.load.Benchmark;
import dev.vatline.bench.load.Figures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code vatline bench move}. */
@Command(name = "move", description = "Move a large, busy vat back and forth, and time its calls and its neighbours'.")
public final class MoveBenchCommand extends Benchmark {
    @Option(names = "--size", paramLabel = "MIB", description = "How much the vat has saved.")
    int mebibytes = 1024;

    @Option(names = "--moves", paramLabel = "N", description = "How many times to move it.")
    int moves = 3;

    @Option(names = "--spread", description = "Put the three nodes, and so the replicas, in regions 40 ms apart.")
    boolean spread;

    @Override
    protected Figures measure() {
        requireWithin("--size", mebibytes, 1, 65_536);
        requireWithin("--moves", moves, 1, 10_000);
        return MoveBench.run(this);
    }
}
