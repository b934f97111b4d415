package dev.vatline.cli.bench;

import dev.vatline.bench.calls.CallsBench;
import dev.vatline.bench.load.Figures;
import dev.vatline.node.metadata.Layout;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "calls", description = "Count durable calls a second between vats on two nodes, or from outside.")
final class CallsCommand extends Benchmark {
    @Option(
            names = "--replicas",
            paramLabel = "1|3|6",
            description = "Each replica takes a node, and there are at least two.")
    private int replicas = 1;

    @Option(names = "--objects", paramLabel = "N", description = "Counters, chosen by Zipf's law.")
    private int objects = 1000;

    @Option(
            names = "--in-flight",
            paramLabel = "N",
            description =
                    "Calls that await an answer at any time. By default 4096, or 256 POSTs, which each take a connection.")
    private @Nullable Integer inFlightOption;

    @Option(names = "--kernels", paramLabel = "N", description = "For each node. By default one a core, up to 16.")
    private int kernels = Math.min(Runtime.getRuntime().availableProcessors(), 16);

    @Option(names = "--from", paramLabel = "WAY", description = "Who makes the calls: ${COMPLETION-CANDIDATES}.")
    private CallsBench.Source source = CallsBench.Source.VATS;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to measure.")
    private int seconds = 10;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "How long to run before measuring.")
    private int warmUpSeconds = 15;

    @Option(names = "--trace-one-in", paramLabel = "N", description = "Trace this share of the client's requests.")
    private int traceOneIn;

    @Override
    Figures measure() {
        int inFlight = Objects.requireNonNullElse(inFlightOption, source.isPost() ? 256 : 4096);
        require(Layout.COUNTS.contains(replicas), "--replicas must be 1, 3 or 6, not " + replicas);
        requireWithin("--objects", objects, 1, 1_000_000);
        requireWithin("--in-flight", inFlight, 1, 500_000);
        requireWithin("--seconds", seconds, 1, 86_400);
        requireWithin("--warm-up", warmUpSeconds, 0, 3600);
        requireWithin("--trace-one-in", traceOneIn, 0, Integer.MAX_VALUE);
        var settings = new CallsBench.Settings(
                replicas,
                kernels,
                objects,
                inFlight,
                source,
                Duration.ofSeconds(warmUpSeconds),
                Duration.ofSeconds(seconds),
                traceOneIn,
                seed);
        return CallsBench.run(settings, javaOptions, this::tell);
    }
}
