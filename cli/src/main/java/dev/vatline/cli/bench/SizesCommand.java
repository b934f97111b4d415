package dev.vatline.cli.bench;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.sizes.SizesBench;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(name = "sizes", description = "Time everything else that users call, at its usual size or a multiple of it.")
final class SizesCommand extends Benchmark {
    @Option(
            names = "--only",
            paramLabel = "CASE",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description = "Some of: ${COMPLETION-CANDIDATES}. The last needs nine nodes, and runs only if it is named.")
    private List<SizesBench.Case> cases = SizesBench.Case.usual();

    @Option(names = "--scale", paramLabel = "FACTOR", description = "Multiplies each case's usual size.")
    private double scale = 1;

    @Option(names = "--warm-ups", paramLabel = "N", description = "Runs of each case before the timed one.")
    private int warmUps = 2;

    @Option(names = "--replicas", paramLabel = "1|3", description = "The nodes are as many either way.")
    private int replicas = 3;

    @Override
    Figures measure() {
        require(scale > 0 && scale <= 10, "--scale must be above 0 and at most 10");
        require(replicas == 1 || replicas == 3, "--replicas must be 1 or 3, not " + replicas);
        requireWithin("--warm-ups", warmUps, 0, 100);
        return SizesBench.run(new SizesBench.Settings(cases, scale, warmUps, replicas, seed), javaOptions, this::tell);
    }
}
