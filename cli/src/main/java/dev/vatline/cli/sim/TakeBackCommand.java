package dev.vatline.cli.sim;

import dev.vatline.cli.Usage;
import dev.vatline.simulator.random.TakeBackRun;
import java.io.PrintWriter;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code vatline sim ahead}. */
@Command(
        name = "ahead",
        description = "Makes short random runs in which kernels that ran ahead must take batches back.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class TakeBackCommand implements Callable<Integer> {
    private static final int ROUND = 1000;

    @Spec
    private CommandSpec spec;

    @Option(names = "--runs", paramLabel = "N", description = "How many seeds to run.")
    private int runs = 1000;

    @Option(names = "--seed", paramLabel = "S", description = "The first seed. A seed reproduces its run exactly.")
    private long seed = 1;

    @Override
    public Integer call() {
        Usage.require(spec, runs >= 1, "--runs must be at least 1");
        SimCommand.silenceNodes();
        PrintWriter out = spec.commandLine().getOut();
        Map<TakeBackRun.Event, Long> met = new EnumMap<>(TakeBackRun.Event.class);
        long violations = 0;
        for (int done = 0; done < runs; ) {
            int round = Math.min(ROUND, runs - done);
            List<TakeBackRun.Outcome> outcomes = LongStream.range(seed + done, seed + done + round)
                    .parallel()
                    .mapToObj(TakeBackRun::of)
                    .toList();
            done += round;
            for (TakeBackRun.Outcome outcome : outcomes) {
                outcome.events().forEach(event -> met.merge(event, 1L, Long::sum));
                if (outcome.failure().isPresent()) {
                    out.printf(
                            "Seed %d fails. To run it again: vatline sim ahead --runs 1 --seed %1$d%n%s",
                            outcome.seed(),
                            violations++ == 0 ? outcome.failure().get() : "");
                }
            }
            out.printf("%,d runs, %,d violations", done, violations);
            for (TakeBackRun.Event event : TakeBackRun.Event.values()) {
                out.printf(
                        ", %,d with a %s",
                        met.getOrDefault(event, 0L), event.name().toLowerCase(Locale.ROOT));
            }
            out.println();
            out.flush();
        }
        return violations == 0 ? 0 : 1;
    }
}
