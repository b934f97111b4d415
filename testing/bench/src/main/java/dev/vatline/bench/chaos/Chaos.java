package dev.vatline.bench.chaos;

import dev.vatline.bench.chaos.fault.Fault;
import dev.vatline.bench.chaos.fault.FaultKind;
import dev.vatline.bench.chaos.fault.Faults;
import dev.vatline.bench.chaos.fault.Nemesis;
import dev.vatline.bench.chaos.load.ChainTimes;
import dev.vatline.bench.chaos.load.Workload;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.Inspector;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.kernel.Census;
import dev.vatline.node.admin.Health;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Oracle;
import dev.vatline.oracle.Step;
import dev.vatline.oracle.Story;
import dev.vatline.oracle.Violation;
import dev.vatline.platform.inject.Conditions;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One run of the settlement workload on real processes, under faults, judged by the simulator's oracle. */
public final class Chaos {
    /**
     * What to run.
     *
     * @param seed fixes the faults and the jobs, but not how real processes interleave them
     * @param delayMillis between regions, one way
     */
    public record Settings(
            long seed, Duration length, double jobsPerSecond, double movesPerSecond, double delayMillis) {}

    private static final Duration REST_PATIENCE = Duration.ofSeconds(90);
    private static final Duration WATCH_PERIOD = Duration.ofSeconds(5);
    private static final long POLL_MILLIS = 20;
    private static final int MOST_EXPLAINED = 5;
    private static final String RUNNER = "runner";

    private final Settings settings;
    private final Consumer<String> announce;
    private final Consumer<String> progress;
    private final Writer historyOut;
    private final SplittableRandom random;
    private final List<ChaosReport.Outcome> outcomes = new ArrayList<>();
    private final List<Step> complaints = new ArrayList<>();
    private int faultsBegun;
    private long startNanos;
    private long startMillis;

    /** The whole history is written to {@code historyOut}, one event a line. */
    public Chaos(Settings settings, Consumer<String> progress, Writer historyOut) {
        this.settings = settings;
        this.announce = progress;
        this.progress =
                line -> progress.accept("%6.1f s  %s".formatted(elapsed().toMillis() / 1e3, line));
        this.historyOut = historyOut;
        this.random = new SplittableRandom(settings.seed);
    }

    /** Starts a cluster, and applies up to {@code overlap} faults at once until the time is up and each kind has had a turn. */
    public ChaosReport onLocalCluster(ClusterPlan plan, List<FaultKind> kinds, Duration longestFault, int overlap)
            throws IOException, InterruptedException {
        announce.accept("Starting " + plan.describe() + ".");
        try (LocalCluster cluster =
                        LocalCluster.start(plan.conditions(Conditions.NONE.withDelayMillis(settings.delayMillis)));
                var workload = new Workload(
                        cluster.clientOptions(cluster.regions().getFirst()), true, settings.delayMillis, random)) {
            begin(workload);
            var faults = new Faults(cluster, cluster.nodes(), kinds, random.split());
            var nemesis = new Nemesis(cluster, random.split(), progress);
            while (elapsed().compareTo(settings.length) < 0 || faultsBegun < kinds.size()) {
                List<Fault> bout = faults.next(overlap);
                faultsBegun += bout.size();
                try {
                    outcomes.add(cost(bout, nemesis.apply(bout, longestFault), workload.times()));
                } catch (IllegalStateException failure) {
                    complain("no recovery from %s: %s".formatted(bout, failure.getMessage()));
                    break;
                }
            }
            ChaosReport report = finish(workload, cluster.operatorOptions());
            if (report.violations() > 0) {
                cluster.keepFiles();
            }
            return report;
        }
    }

    /** Applies no faults: those come from outside. The cluster must be whole at the end, and have no other work. */
    public ChaosReport onRunningCluster(ClientOptions options) throws IOException, InterruptedException {
        try (var workload = new Workload(options, options.conditions() != null, settings.delayMillis, random)) {
            begin(workload);
            while (elapsed().compareTo(settings.length) < 0) {
                long fromNanos = System.nanoTime();
                Thread.sleep(Math.min(
                        WATCH_PERIOD.toMillis(),
                        settings.length.minus(elapsed()).abs().toMillis()));
                progress.accept("worst chain %.0f ms over its floor"
                        .formatted(workload.times().worstOverFloorMillis(fromNanos, System.nanoTime())));
            }
            ChaosReport report = finish(workload, options.withConditions(null));
            if (report.violations() == 0) {
                workload.dismantle();
            }
            return report;
        }
    }

    private ChaosReport.Outcome cost(List<Fault> faults, Nemesis.Bout bout, ChainTimes times)
            throws InterruptedException {
        while (!times.haveEnded(bout.recoveredNanos())) {
            if (System.nanoTime() - bout.recoveredNanos() > Nemesis.RECOVERY_PATIENCE.toNanos()) {
                throw new IllegalStateException("the cluster says that it is healthy, but some chains do not end");
            }
            Thread.sleep(POLL_MILLIS);
        }
        var outcome = new ChaosReport.Outcome(
                faults.size() == 1 ? faults.getFirst().form() : faults.size() + " faults at once",
                Duration.ofNanos(bout.recoveredNanos() - bout.endNanos()).toMillis(),
                times.worstOverFloorMillis(bout.beginNanos(), bout.recoveredNanos()));
        progress.accept("  worst chain %.0f ms over its floor; whole again %d ms after the fault"
                .formatted(outcome.worstOverFloorMillis(), outcome.recoveryMillis()));
        return outcome;
    }

    private void begin(Workload workload) {
        announce.accept("The banks are open. Starting %.0f jobs a second.".formatted(settings.jobsPerSecond));
        startNanos = System.nanoTime();
        startMillis = System.currentTimeMillis();
        workload.start(settings.jobsPerSecond, settings.movesPerSecond);
    }

    private ChaosReport finish(Workload workload, ClientOptions operator) throws IOException, InterruptedException {
        boolean recovered = complaints.isEmpty();
        List<Step> recorded = new ArrayList<>();
        boolean complete = false;
        double worstMillis = 0;
        try (var inspector = new Inspector(operator)) {
            progress.accept("waiting for the last results");
            recorded.addAll(workload.stop(recovered ? REST_PATIENCE : WATCH_PERIOD));
            worstMillis = workload.times().worstOverFloorMillis(startNanos, System.nanoTime());
            progress.accept("reading what each object saw");
            recorded.addAll(workload.audit());
            complete = true;
            inspector.await(REST_PATIENCE, Chaos::leftovers).forEach(this::complain);
        } catch (RuntimeException failure) {
            complain("the record could not be read back: " + failure.getMessage());
        }
        recorded.replaceAll(step -> new Step(step.vat(), step.timeMillis() - startMillis, step.events()));
        // Without the objects' side, every call would look lost, and bury the real complaint.
        List<Step> judged = new ArrayList<>(complaints);
        judged.addAll(complete ? recorded : List.of());
        recorded.addAll(complaints);
        for (Step step : recorded) {
            historyOut.write(Story.tell(List.of(step)));
        }
        progress.accept("checking " + judged.size() + " steps");
        List<Violation> violations = Oracle.check(judged);
        return new ChaosReport(
                settings.seed,
                recorded.stream()
                        .flatMap(step -> step.events().stream())
                        .filter(Event.Sent.class::isInstance)
                        .count(),
                faultsBegun,
                workload.moves(),
                violations.size(),
                worstMillis,
                ChaosReport.Form.of(outcomes),
                violations.stream()
                        .limit(MOST_EXPLAINED)
                        .map(violation -> Story.explain(violation, judged))
                        .toList());
    }

    /** At rest, with every client gone, no kernel may have anything left of a promise. */
    private static List<String> leftovers(Health health) {
        if (!health.isServing()) {
            return health.problems();
        }
        return health.censuses().stream()
                .filter(census -> leftOver(census) > 0)
                .map(census -> "a kernel's tables are not empty at rest: " + census)
                .toList();
    }

    private static long leftOver(Census census) {
        return census.promiseEntries() + census.continuations() + census.unacknowledgedFrames() + census.anomalies();
    }

    private void complain(String complaint) {
        progress.accept(complaint);
        complaints.add(new Step(RUNNER, elapsed().toMillis(), new Event.Complained(complaint)));
    }

    private Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
