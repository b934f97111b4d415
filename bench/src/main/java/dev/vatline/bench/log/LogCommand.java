package dev.vatline.bench.log;

import dev.vatline.bench.load.Benchmark;
import dev.vatline.bench.load.Figures;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code vatline bench log}. */
@Command(name = "log", description = "Measure one replicated log with no kernel above it, and its failover.")
public final class LogCommand extends Benchmark {
    @Option(names = "--replicas", paramLabel = "N", description = "1, 3 or 5.")
    int replicas = 3;

    @Option(names = "--rate", paramLabel = "N", description = "Commits a second, or 0 for as many as possible.")
    int rate = 500;

    @Option(names = "--in-flight", paramLabel = "N", description = "Commits that wait at once, at rate 0.")
    int inFlight = 64;

    @Option(names = "--rows", paramLabel = "N", description = "Rows in each commit.")
    int rows = 4;

    @Option(names = "--row-bytes", paramLabel = "N", description = "The size of a row's value.")
    int rowBytes = 100;

    @Option(
            names = "--keys",
            paramLabel = "N",
            description = "Rows that are written before the first is written again.")
    long keys = 1000;

    @Option(names = "--seconds", paramLabel = "N", description = "Time measured, after half as much to warm up.")
    int seconds = 20;

    @Option(names = "--rebuild", description = "Then erase a follower, and time its return under the same load.")
    boolean rebuild;

    @Option(names = "--folder", paramLabel = "PATH", description = "A folder on the disk to measure.")
    Path folder = Path.of(".");

    @Override
    protected Figures measure() {
        require(List.of(1, 3, 5).contains(replicas), "--replicas must be 1, 3 or 5, not " + replicas);
        requireWithin("--rate", rate, 0, 1_000_000);
        requireWithin("--in-flight", inFlight, 1, 1000);
        requireWithin("--rows", rows, 1, 100_000);
        requireWithin("--row-bytes", rowBytes, 0, (64 << 20) / rows);
        requireWithin("--keys", keys, 1, 1L << 40);
        requireWithin("--seconds", seconds, 1, 86_400);
        require(!rebuild || replicas > 1, "--rebuild needs more than one replica");
        require(
                javaOptions.isEmpty(),
                "the replicas run in this process, so --node-option and --sync-delay do not apply:"
                        + " give JVM options in JDK_JAVA_OPTIONS");
        return LogBench.run(this);
    }
}
