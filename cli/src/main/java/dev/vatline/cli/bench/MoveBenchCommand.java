package dev.vatline.cli.bench;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.move.MoveBench;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "move", description = "Move a large, busy vat back and forth, and time its calls and its neighbours'.")
final class MoveBenchCommand extends Benchmark {
    @Option(names = "--size", paramLabel = "MIB", description = "How much the vat has saved.")
    private int mebibytes = 1024;

    @Option(names = "--moves", paramLabel = "N", description = "How many times to move it.")
    private int moves = 3;

    @Option(names = "--spread", description = "Put the three nodes, and so the replicas, in regions 40 ms apart.")
    private boolean spread;

    @Override
    Figures measure() {
        requireWithin("--size", mebibytes, 1, 65_536);
        requireWithin("--moves", moves, 1, 10_000);
        return MoveBench.run(new MoveBench.Settings(mebibytes, moves, spread, seed), javaOptions, this::tell);
    }
}
