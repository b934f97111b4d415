package dev.vatline.cli.bench;

import dev.vatline.bench.load.Figures;
import dev.vatline.cli.SyncDelay;
import dev.vatline.cli.Usage;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What all benchmarks share. Figures go to standard output, and progress to standard error. */
abstract class Benchmark implements Callable<Integer> {
    @Option(names = "--seed", order = 100, paramLabel = "N", description = "Fixes the workload's random choices.")
    long seed = 1;

    @Option(
            names = "--node-option",
            order = 101,
            paramLabel = "OPTION",
            showDefaultValue = Visibility.NEVER,
            description = "A JVM option for every node, such as a profiler's. Can be repeated.")
    List<String> javaOptions = new ArrayList<>();

    @Mixin
    private SyncDelay syncDelay = new SyncDelay();

    @Option(names = "--json", order = 102, description = "Print the figures as one JSON object.")
    private boolean json;

    @Spec
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    private CommandSpec spec;

    abstract Figures measure();

    @Override
    public final Integer call() {
        javaOptions = syncDelay.addTo(javaOptions, spec);
        Figures figures = measure();
        figures.wrong().forEach(problem -> tell("WRONG: " + problem));
        PrintWriter out = spec.commandLine().getOut();
        out.println(json ? figures.toJson() : figures.toTable());
        out.flush();
        return figures.wrong().isEmpty() ? 0 : 1;
    }

    final void tell(String progress) {
        PrintWriter error = spec.commandLine().getErr();
        error.println(progress);
        error.flush();
    }

    final void requireWithin(String option, Number value, long least, long most) {
        require(
                value.doubleValue() >= least && value.doubleValue() <= most,
                option + " must be from " + least + " to " + most + ", not " + value);
    }

    final void require(boolean holds, String otherwise) {
        Usage.require(spec, holds, otherwise);
    }
}
