package dev.vatline.cli.sim;

import dev.vatline.cli.Json;
import dev.vatline.cli.Usage;
import dev.vatline.simulator.recovery.RegionCut;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code vatline sim cut}. */
@Command(
        name = "cut",
        description = "Cuts off the hottest account's region, on simulated machines with a finite processor.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RegionCutCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--nodes", paramLabel = "N", description = "With fewer than 600, the hot machines are slower.")
    private int nodes = 600;

    @Option(names = "--slowness", paramLabel = "X", description = "How many times as long the machines' work takes.")
    private double slowness = 1;

    @Option(names = "--seconds", paramLabel = "N", description = "How long the cut lasts.")
    private int seconds = 30;

    @Option(names = "--patience", paramLabel = "N", description = "How many seconds to wait for a recovery.")
    private int patience = 60;

    @Option(names = "--destroy", description = "Destroy the hot account's machine at the heal.")
    private boolean destroy;

    @Option(names = "--seed", paramLabel = "S", description = "A seed reproduces its run exactly.")
    private long seed = 1;

    @Override
    public Integer call() {
        Usage.require(
                spec, nodes >= 30 && nodes <= 999 && nodes % 3 == 0, "--nodes must be a multiple of 3, from 30 to 999");
        Usage.require(spec, slowness > 0 && slowness <= 10, "--slowness must be above 0, and at most 10");
        Usage.require(spec, seconds >= 0 && patience >= 0, "--seconds and --patience cannot be negative");
        SimCommand.silenceNodes();
        PrintWriter out = spec.commandLine().getOut();
        RegionCut.Result result = RegionCut.run(
                new RegionCut.Options(
                        seed, nodes, slowness, Duration.ofSeconds(seconds), Duration.ofSeconds(patience), destroy),
                spec.commandLine().getErr()::println);
        out.println(Json.line(result));
        out.flush();
        return result.recoveryS() != null && result.wrong() == 0 ? 0 : 1;
    }
}
