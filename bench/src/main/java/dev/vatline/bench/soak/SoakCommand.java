package dev.vatline.bench.soak;

import dev.vatline.bench.load.Benchmark;
import dev.vatline.bench.load.Figures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code vatline bench overload soak}. */
@Command(
        name = "soak",
        description = "Reject and abandon promises under faults, and check that tables, heap and disk stay flat.")
public final class SoakCommand extends Benchmark {
    @Option(names = "--seconds", paramLabel = "N", description = "Under about 720, growth is shown but not judged.")
    int seconds = 3600;

    @Option(names = "--nodes", paramLabel = "N", description = "Nine make three regions.")
    int nodes = 9;

    @Option(names = "--rate", paramLabel = "N", description = "Jobs a second. A job is about five calls.")
    double jobsPerSecond = 200;

    @Option(names = "--overlap", paramLabel = "N", description = "Up to this many faults at once.")
    int overlap = 3;

    @Override
    protected Figures measure() {
        requireWithin("--seconds", seconds, 1, 7 * 24 * 3600);
        requireWithin("--nodes", nodes, 3, 100);
        requireWithin("--rate", jobsPerSecond, 1, 1_000_000);
        requireWithin("--overlap", overlap, 1, 8);
        return Soak.run(this);
    }
}
