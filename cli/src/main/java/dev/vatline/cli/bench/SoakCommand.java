package dev.vatline.cli.bench;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.soak.Soak;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "soak",
        description = "Reject and abandon promises under faults, and check that tables, memory and disk stay flat.")
final class SoakCommand extends Benchmark {
    @Option(names = "--seconds", paramLabel = "N", description = "Under about 720, growth is shown but not judged.")
    private int seconds = 3600;

    @Option(names = "--nodes", paramLabel = "N", description = "Nine make three regions.")
    private int nodes = 9;

    @Option(names = "--rate", paramLabel = "N", description = "Jobs a second. A job is about five calls.")
    private double jobsPerSecond = 200;

    @Option(names = "--overlap", paramLabel = "N", description = "Up to this many faults at once.")
    private int overlap = 3;

    @Override
    Figures measure() {
        requireWithin("--seconds", seconds, 1, 7 * 24 * 3600);
        requireWithin("--nodes", nodes, 3, 100);
        requireWithin("--rate", jobsPerSecond, 1, 1_000_000);
        requireWithin("--overlap", overlap, 1, 8);
        return Soak.run(
                new Soak.Settings(nodes, Duration.ofSeconds(seconds), jobsPerSecond, overlap, seed),
                javaOptions,
                this::tell);
    }
}
