package dev.vatline.cli.sim;

import dev.vatline.cli.Json;
import dev.vatline.cli.Usage;
import dev.vatline.oracle.Story;
import dev.vatline.simulator.random.Mix;
import dev.vatline.simulator.random.RandomRun;
import dev.vatline.simulator.random.Setting;
import dev.vatline.simulator.random.Tally;
import dev.vatline.simulator.random.Verdict;
import java.io.PrintWriter;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code vatline sim}. */
@Command(
        name = "sim",
        subcommands = {RegionCutCommand.class, TakeBackCommand.class},
        description = "Runs random programs on simulated clusters under faults, and checks every promise.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SimCommand implements Callable<Integer> {
    private static final int MOST_NODES = 1000;
    private static final int MOST_EXPLAINED = 5;

    private record Summary(long runs, long deliveries, long faults, long violations, List<Long> failedSeeds) {}

    @Spec
    private CommandSpec spec;

    @Option(names = "--runs", paramLabel = "N", description = "How many seeds to run.")
    private int runs = 100;

    @Option(names = "--seed", paramLabel = "S", description = "The first seed. A seed reproduces its run exactly.")
    private long seed = 1;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "Nodes in each cluster. Otherwise the seed picks 2 to 9.")
    private @Nullable Integer nodes;

    @Option(
            names = "--spread",
            description = "Give every cluster three regions, with a replica of each kernel in each.")
    private boolean spread;

    @Option(
            names = "--replicas",
            paramLabel = "6",
            description =
                    "Give every cluster six replicas, from the start or under faults. Otherwise the seed picks 1 or 3.")
    private @Nullable Integer replicas;

    @Option(names = "--gathered", description = "As --spread, with most vats in one region, where they run ahead.")
    private boolean gathered;

    @Option(names = "--clocks", description = "In every run, suspend a virtual machine or step the clocks in turn.")
    private boolean clocks;

    @Option(
            names = "--abandon",
            description =
                    "Abandon a region or two in every run, while vats move and long programs go on. With --spread, abandon kernels that run ahead.")
    private boolean abandon;

    @Option(names = "--moves", description = "Move vats from kernel to kernel in every run, and not only in some.")
    private boolean moves;

    @Option(
            names = "--services",
            description = "Use services, lanes, topics and keyed POSTs in every run, and not only in some.")
    private boolean services;

    @Option(
            names = "--crossed",
            description =
                    "Use many features in every run, which also abandons kernels, restores a backup, cuts connections or raises the version.")
    private boolean crossed;

    @Option(
            names = "--scarce",
            description =
                    "In every run, leave nodes short of processor time, bandwidth or quick disks, and demand progress.")
    private boolean scarce;

    @Option(names = "--threads", paramLabel = "N", description = "How many runs go on at once.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--shrink", description = "Explain a failure by the smallest run that fails in the same way.")
    private boolean shrink;

    @Option(names = "--story", description = "With --runs 1, print all that the programs did and saw.")
    private boolean story;

    @Option(names = "--json", description = "End with the summary as one line of JSON.")
    private boolean json;

    @Override
    public Integer call() {
        Usage.require(spec, runs >= 1, "--runs must be at least 1");
        Usage.require(spec, threads >= 1 && threads <= 1024, "--threads must be from 1 to 1024");
        Usage.require(
                spec, nodes == null || (nodes >= 1 && nodes <= MOST_NODES), "--nodes must be from 1 to " + MOST_NODES);
        Usage.require(spec, !story || runs == 1, "--story needs --runs 1");
        Usage.require(
                spec,
                !(spread || gathered || abandon) || nodes == null,
                "--spread, --gathered and --abandon choose their own number of nodes");
        Usage.require(
                spec, !clocks || !(spread || gathered || abandon || nodes != null), "--clocks chooses its own cluster");
        Usage.require(
                spec, replicas == null || replicas == 6, "--replicas must be 6: without it, the seed picks 1 or 3");
        Usage.require(
                spec,
                replicas == null || !(spread || gathered || clocks || nodes != null),
                "--replicas chooses its own cluster");
        Usage.require(
                spec, !crossed || !(clocks || services), "--crossed chooses its own features, and disturbs no clocks");
        Usage.require(spec, !scarce || !clocks, "--scarce does not go with --clocks");
        silenceNodes();
        PrintWriter out = spec.commandLine().getOut();
        Tally tally = Tally.of(seed, runs, threads, each -> RandomRun.of(setting(each)), this::showProgress);
        if (story) {
            Verdict verdict = RandomRun.of(setting(seed));
            out.print(Story.tell((shrink && verdict.failed() ? verdict.shrunk() : verdict).history()));
        }
        for (Verdict example : tally.examples().stream().limit(MOST_EXPLAINED).toList()) {
            out.printf(
                    "Seed %d fails. To run it again: vatline sim --runs 1 --seed %1$d%s%n%s%n",
                    example.setting().seed(),
                    (clocks ? " --clocks" : "")
                            + (gathered
                                    ? " --gathered"
                                    : spread ? " --spread" : nodes == null ? "" : " --nodes " + nodes)
                            + (replicas == null ? "" : " --replicas " + replicas)
                            + (abandon ? " --abandon" : "")
                            + (moves ? " --moves" : "")
                            + (services ? " --services" : "")
                            + (crossed ? " --crossed" : "")
                            + (scarce ? " --scarce" : ""),
                    shrink ? example.shrunk() : example);
        }
        out.println(
                json
                        ? Json.line(new Summary(
                                tally.runs(),
                                tally.deliveries(),
                                tally.faults(),
                                tally.failures(),
                                tally.failedSeeds()))
                        : tally);
        out.flush();
        return tally.failures() == 0 ? 0 : 1;
    }

    /** Simulated nodes complain of every fault, and their lines could not be told apart. */
    static void silenceNodes() {
        System.setProperty("org.slf4j.simpleLogger.log.dev.vatline", "off");
    }

    private Setting setting(long ofSeed) {
        Setting setting = cluster(ofSeed);
        setting = services ? setting.withEvents().withLanes().withServices() : setting;
        setting = crossed ? Mix.crossed(setting) : Mix.usual(setting);
        setting = scarce ? setting.withScarcity() : setting;
        return moves ? setting.withMoves() : setting;
    }

    private Setting cluster(long ofSeed) {
        if (clocks) {
            return Setting.disturbingClocks(ofSeed);
        } else if (abandon && replicas != null) {
            return Setting.abandoningSix(ofSeed);
        } else if (abandon) {
            return spread || gathered ? Setting.abandoningSpread(ofSeed) : Setting.abandoning(ofSeed);
        } else if (replicas != null) {
            return Setting.withSixReplicas(ofSeed);
        } else if (gathered) {
            return Setting.gathered(ofSeed);
        } else if (spread) {
            return Setting.spread(ofSeed);
        }
        return Setting.of(ofSeed, nodes == null ? OptionalInt.empty() : OptionalInt.of(nodes));
    }

    private void showProgress(Tally tally) {
        if (tally.runs() % 1000 == 0 && tally.runs() < runs) {
            spec.commandLine()
                    .getErr()
                    .println(tally + (tally.failures() == 0 ? "" : ", in seeds " + tally.failedSeeds()));
        }
    }
}
