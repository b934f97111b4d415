package dev.vatline.cli.cluster;

import dev.vatline.bench.chaos.Chaos;
import dev.vatline.bench.chaos.ChaosReport;
import dev.vatline.bench.chaos.fault.FaultKind;
import dev.vatline.cli.ClusterOptions;
import dev.vatline.cli.Json;
import dev.vatline.cluster.ClusterPlan;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code vatline chaos}. */
@Command(
        name = "chaos",
        description = {
            "Break real processes under settlement traffic, and check every answer. Exits with 1 on a violation.",
            "With --connect or --attach it runs the traffic and the check on a running cluster, and you apply the faults."
        })
public final class ChaosCommand implements Callable<Integer> {
    private static final int USUAL_NODES = 9;

    @Option(names = "--nodes", paramLabel = "N", description = "At least 3. Default: 9")
    private @Nullable Integer nodes;

    @Option(
            names = "--faults",
            paramLabel = "LIST",
            description = "Any of kill, destroy, pause, partition, loss, old-disk, corrupt, full-disk. Default: all")
    private @Nullable String faults;

    @Option(names = "--seconds", paramLabel = "N", description = "It runs longer if a fault has not had its turn.")
    private int seconds = 60;

    @Option(
            names = "--hold",
            paramLabel = "SECONDS",
            description = "A fault lasts from an eighth of this to all of it.")
    private int holdSeconds = 4;

    @Option(names = "--overlap", paramLabel = "N", description = "Up to this many faults at once.")
    private int overlap = 1;

    @Option(names = "--seed", paramLabel = "N", description = "Fixes the faults and the jobs. Default: random")
    private @Nullable Long seed;

    @Option(names = "--rate", paramLabel = "N", description = "Jobs a second. A job is about eight calls.")
    private double jobsPerSecond = 60;

    @Option(names = "--moves", paramLabel = "N", description = "Vats moved a second, each within its region.")
    private double movesPerSecond = 1;

    @Option(names = "--delay", paramLabel = "MS", description = "Between regions, one way.")
    private double delayMillis = 40;

    @Option(names = "--spread", description = "Put each kernel's replicas in different regions.")
    private boolean spread;

    @Option(names = "--replicas", paramLabel = "3|6", description = "Of each kernel. Default: 3")
    private @Nullable Integer replicas;

    @Option(names = "--run-ahead", description = "With --spread, set run_ahead on every node.")
    private boolean runAhead;

    @Option(names = "--history", paramLabel = "FILE", description = "Write all that clients and objects did and saw.")
    private @Nullable Path historyFile;

    @Option(names = "--json", description = "End with one JSON object.")
    private boolean json;

    @Option(names = "--attach", description = "Use the cluster from 'vatline cluster up'.")
    private boolean attach;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean running = attach || cluster.isRemote();
        if (running && (nodes != null || faults != null || replicas != null || spread || runAhead || overlap != 1)) {
            throw new IllegalArgumentException(
                    "--nodes, --faults, --overlap, --replicas, --spread and --run-ahead do not apply to a running cluster");
        }
        if (seconds < 1
                || holdSeconds < 1
                || overlap < 1
                || !(jobsPerSecond > 0 && jobsPerSecond <= 1e6)
                || (nodes != null && nodes < 3)) {
            throw new IllegalArgumentException(
                    "--seconds, --hold, --overlap and --rate must be positive, and --nodes at least 3");
        }
        if (replicas != null && replicas != 3 && replicas != 6) {
            throw new IllegalArgumentException("--replicas must be 3 or 6");
        }
        if (!(movesPerSecond >= 0 && movesPerSecond <= 1000)) {
            throw new IllegalArgumentException("--moves must be from 0 to 1000");
        }
        List<FaultKind> kinds = faults == null
                ? List.of(FaultKind.values())
                : Arrays.stream(faults.split(",", -1))
                        .map(FaultKind::parse)
                        .distinct()
                        .toList();
        long chosenSeed = seed == null ? ThreadLocalRandom.current().nextInt(1_000_000) : seed;
        var settings =
                new Chaos.Settings(chosenSeed, Duration.ofSeconds(seconds), jobsPerSecond, movesPerSecond, delayMillis);
        System.err.println("The seed is " + chosenSeed + ".");
        try (Writer history = historyFile == null ? Writer.nullWriter() : Files.newBufferedWriter(historyFile)) {
            var chaos = new Chaos(settings, System.err::println, history);
            ChaosReport report = running
                    ? chaos.onRunningCluster(cluster.clientOptions())
                    : chaos.onLocalCluster(
                            ClusterPlan.of(nodes == null ? USUAL_NODES : nodes)
                                    .replicas(replicas == null ? 3 : replicas)
                                    .spread(spread)
                                    .runningAhead(runAhead),
                            kinds,
                            Duration.ofSeconds(holdSeconds),
                            overlap);
            print(report);
            return report.violations() == 0 ? 0 : 1;
        }
    }

    private void print(ChaosReport report) {
        report.explanations().forEach(System.out::println);
        if (!report.forms().isEmpty()) {
            System.out.printf("%n%-28s %5s %20s %20s%n", "", "", "chain over floor, ms", "whole again, ms");
            System.out.printf("%-28s %5s %11s %8s %11s %8s%n", "FAULT", "TIMES", "median", "worst", "median", "worst");
        }
        for (ChaosReport.Form form : report.forms()) {
            System.out.printf(
                    "%-28s %5d %11.0f %8.0f %11d %8d%n",
                    form.form(),
                    form.count(),
                    form.medianOverFloorMs(),
                    form.worstOverFloorMs(),
                    form.medianRecoveryMs(),
                    form.worstRecoveryMs());
        }
        System.out.printf(
                "%n%,d calls, %d faults, %d moves, %d violations. The worst chain was %.0f ms over its floor.%n",
                report.calls(), report.faults(), report.moves(), report.violations(), report.worstOverFloorMs());
        if (json) {
            System.out.println(Json.line(report));
        }
    }
}
