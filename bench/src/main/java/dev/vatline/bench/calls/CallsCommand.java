package dev.vatline.bench.calls;

import dev.vatline.bench.load.Benchmark;
import dev.vatline.bench.load.Figures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code vatline bench calls}. */
@Command(name = "calls", description = "Count durable calls a second between vats on two nodes.")
public final class CallsCommand extends Benchmark {
    @Option(names = "--replicas", paramLabel = "1|3", description = "Three replicas take a third node.")
    int replicas = 1;

    @Option(names = "--objects", paramLabel = "N", description = "Counters, chosen by Zipf's law.")
    int objects = 1000;

    @Option(names = "--in-flight", paramLabel = "N", description = "Calls that await an answer at any time.")
    int inFlight = 4096;

    @Option(names = "--kernels", paramLabel = "N", description = "For each node. By default one a core, up to 16.")
    int kernels = Math.min(Runtime.getRuntime().availableProcessors(), 16);

    @Option(names = "--from", paramLabel = "vats|client", description = "Who makes the calls.")
    CallsBench.Source source = CallsBench.Source.VATS;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to measure.")
    int seconds = 10;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "How long to run before measuring.")
    int warmUpSeconds = 15;

    @Option(names = "--trace-one-in", paramLabel = "N", description = "Trace this share of the client's requests.")
    int traceOneIn;

    @Override
    protected Figures measure() {
        require(replicas == 1 || replicas == 3, "--replicas must be 1 or 3, not " + replicas);
        requireWithin("--objects", objects, 1, 1_000_000);
        requireWithin("--in-flight", inFlight, 1, 500_000);
        requireWithin("--seconds", seconds, 1, 86_400);
        requireWithin("--warm-up", warmUpSeconds, 0, 3600);
        requireWithin("--trace-one-in", traceOneIn, 0, Integer.MAX_VALUE);
        return CallsBench.run(this);
    }
}
