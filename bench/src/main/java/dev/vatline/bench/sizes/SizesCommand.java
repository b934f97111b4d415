package dev.vatline.bench.sizes;

import dev.vatline.bench.load.Benchmark;
import dev.vatline.bench.load.Figures;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** {@code vatline bench sizes}. */
@Command(name = "sizes", description = "Time everything else that users call, at its usual size or a multiple of it.")
public final class SizesCommand extends Benchmark {
    @Option(
            names = "--only",
            paramLabel = "CASE",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "Some of: ${COMPLETION-CANDIDATES}.")
    private List<SizesBench.Case> cases = List.of(SizesBench.Case.values());

    @Option(names = "--scale", paramLabel = "FACTOR", description = "Multiplies each case's usual size.")
    private double scale = 1;

    @Option(names = "--warm-ups", paramLabel = "N", description = "Runs of each case before the timed one.")
    private int warmUps = 2;

    @Option(names = "--replicas", paramLabel = "1|3", description = "There are three nodes either way.")
    private int replicas = 3;

    @Override
    protected Figures measure() {
        require(scale > 0 && scale <= 10, "--scale must be above 0 and at most 10");
        require(replicas == 1 || replicas == 3, "--replicas must be 1 or 3, not " + replicas);
        requireWithin("--warm-ups", warmUps, 0, 100);
        return SizesBench.run(new SizesBench.Settings(cases, scale, warmUps, replicas, seed), javaOptions, this::tell);
    }
}
