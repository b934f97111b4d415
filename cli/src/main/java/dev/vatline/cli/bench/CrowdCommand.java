package dev.vatline.cli.bench;

import dev.vatline.bench.crowd.CrowdBench;
import dev.vatline.bench.load.Figures;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "crowd", description = "Time a neighbour's calls beside very many vats that are each light.")
final class CrowdCommand extends Benchmark {
    @Parameters(
            paramLabel = "KIND",
            description =
                    "overload (payers offer twice their capacity), agents (the same through other vats), timers (one in each vat, for one instant) or account (all pay one).")
    private CrowdBench.Kind kind = CrowdBench.Kind.OVERLOAD;

    @Option(
            names = "--vats",
            paramLabel = "N",
            description = "Default: 100, 1,000, 1,000,000 and 10,000 for the four kinds.")
    private @Nullable Integer vats;

    @Option(names = "--seconds", paramLabel = "N", description = "How long the payers go on.")
    private int seconds = 60;

    @Option(names = "--spread", description = "Put the nodes in three regions, with a replica in each.")
    private boolean isSpread;

    @Mixin
    private NodeHeap heap = new NodeHeap();

    @Override
    Figures measure() {
        int count = vats != null
                ? vats
                : switch (kind) {
                    case OVERLOAD -> 100;
                    case AGENTS -> 1_000;
                    case TIMERS -> 1_000_000;
                    case ACCOUNT -> 10_000;
                };
        requireWithin("--vats", count, 1, 1_000_000);
        requireWithin("--seconds", seconds, 1, 300);
        var settings = new CrowdBench.Settings(kind, count, Duration.ofSeconds(seconds), isSpread, heap.mebibytes());
        return CrowdBench.run(settings, javaOptions, this::tell);
    }
}
