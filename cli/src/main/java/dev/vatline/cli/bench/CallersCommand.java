package dev.vatline.cli.bench;

import dev.vatline.bench.callers.CallersBench;
import dev.vatline.bench.load.Figures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "callers", description = "Time one call by each way in, near and far, under spread with running ahead.")
final class CallersCommand extends Benchmark {
    @Option(names = "--nodes", paramLabel = "N", description = "Over three regions.")
    private int nodes = 9;

    @Option(names = "--calls", paramLabel = "N", description = "How many to time for each way and place.")
    private int calls = 18;

    @Override
    Figures measure() {
        requireWithin("--nodes", nodes, 3, 90);
        requireWithin("--calls", calls, 1, 100_000);
        return CallersBench.run(new CallersBench.Settings(nodes, calls, seed), javaOptions, this::tell);
    }
}
