package dev.vatline.bench.overload;

import dev.vatline.bench.hog.HogCommand;
import dev.vatline.bench.load.Benchmark;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.NodeHeap;
import dev.vatline.bench.load.Size;
import dev.vatline.bench.soak.SoakCommand;
import dev.vatline.bench.surge.SurgeCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code vatline bench overload}. */
@Command(
        name = "overload",
        description = "Hold more than the heap behind one promise, drain it in order, and time other vats meanwhile.",
        subcommands = {HogCommand.class, SurgeCommand.class, SoakCommand.class})
public final class OverloadCommand extends Benchmark {
    @Mixin
    NodeHeap heap = new NodeHeap();

    @Option(
            names = "--held",
            paramLabel = "SIZE",
            converter = Size.class,
            defaultValue = "2g",
            description = "How much to hold. The disk needs room for about three times this.")
    long heldBytes;

    @Option(names = "--crash", description = "Kill and restart the node that holds it all, before it drains.")
    boolean crash;

    @Option(names = "--seconds", paramLabel = "N", description = "How long to time the other vats before the flood.")
    int seconds = 5;

    @Override
    protected Figures measure() {
        require(heldBytes > 0, "--held must be more than nothing");
        requireWithin("--seconds", seconds, 1, 3600);
        return OverloadBench.run(this);
    }
}
