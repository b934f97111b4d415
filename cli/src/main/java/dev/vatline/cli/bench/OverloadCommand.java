package dev.vatline.cli.bench;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.overload.OverloadBench;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "overload",
        description = "Hold more than the heap behind one promise, drain it in order, and time other vats meanwhile.",
        subcommands = {HogCommand.class, CrowdCommand.class, SurgeCommand.class, SoakCommand.class})
final class OverloadCommand extends Benchmark {
    @Mixin
    private NodeHeap heap = new NodeHeap();

    @Option(
            names = "--held",
            paramLabel = "SIZE",
            converter = Size.class,
            defaultValue = "2g",
            description = "How much to hold. The disk needs room for about three times this.")
    private long heldBytes;

    @Option(names = "--crash", description = "Kill and restart the node that holds it all, before it drains.")
    private boolean crash;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to time the other vats before the flood.")
    private int seconds = 5;

    @Override
    Figures measure() {
        require(heldBytes > 0, "--held must be more than nothing");
        requireWithin("--seconds", seconds, 1, 3600);
        var settings =
                new OverloadBench.Settings(heap.mebibytes(), heldBytes, Duration.ofSeconds(seconds), crash, seed);
        return OverloadBench.run(settings, javaOptions, this::tell);
    }
}
