package dev.vatline.bench.soak;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.chaos.fault.Fault;
import dev.vatline.bench.chaos.fault.FaultKind;
import dev.vatline.bench.chaos.fault.Faults;
import dev.vatline.bench.chaos.fault.Nemesis;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Footprint;
import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.Inspector;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.kernel.Census;
import dev.vatline.platform.inject.Conditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Looks for leaks: steady traffic full of rejected and abandoned promises, under faults, while tables, memory and disk are
 * sampled. A restart would hide a leak on the heap, so one node in each region is never killed, and its memory is judged.
 */
public final class Soak {
    /** What to run. Up to {@code overlap} faults come at once. */
    public record Settings(int nodes, Duration length, double jobsPerSecond, int overlap, long seed) {}

    private record Sample(long entries, long heapBytes, long residentBytes, long diskBytes, long bytesWithoutLogs) {}

    private static final int TRADERS_PER_KERNEL = 2;
    private static final double DELAY_MILLIS = 40;
    private static final double VANISHING_CLIENTS_PER_SECOND = 0.2;
    private static final Duration LONGEST_FAULT = Duration.ofSeconds(4);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(60);
    private static final Duration PERIOD = Duration.ofSeconds(30);
    private static final Duration STALL = Duration.ofSeconds(60);

    private final Settings settings;
    private final LocalCluster cluster;
    private final Consumer<String> progress;
    private final SplittableRandom random;
    private final List<LocalNode> spared;
    private final List<String> names;
    private final Duration longestWait;
    private final Outcomes outcomes = new Outcomes();
    private final Figures figures = new Figures();
    private final List<Sample> samples = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final long startNanos = System.nanoTime();
    private volatile boolean isOver;

    private Soak(Settings settings, LocalCluster cluster, Consumer<String> progress) {
        this.settings = settings;
        this.cluster = cluster;
        this.progress = line -> progress.accept("%5d s  %s".formatted(elapsed().toSeconds(), line));
        random = new SplittableRandom(settings.seed);
        spared = cluster.regions().stream()
                .map(region -> cluster.node(region + "-1"))
                .toList();
        names = IntStream.range(0, settings.nodes * TRADERS_PER_KERNEL)
                .mapToObj(number -> "trader-" + number)
                .toList();
        longestWait = Duration.ofMillis(
                Math.min(LONGEST_WAIT.toMillis(), settings.length.dividedBy(20).toMillis()));
    }

    public static Figures run(Settings settings, List<String> javaOptions, Consumer<String> progress) {
        // Only the clients that are meant to vanish have sessions without names.
        ClusterPlan plan = ClusterPlan.of(settings.nodes)
                .conditions(Conditions.NONE.withDelayMillis(DELAY_MILLIS))
                .settings("[tuning]\nsession_lifetime = \"5s\"\n")
                .javaOptions(javaOptions);
        progress.accept("starting " + plan.describe());
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            var soak = new Soak(settings, cluster, progress);
            try {
                return soak.measure();
            } catch (InterruptedException interrupted) {
                throw new IllegalStateException(interrupted);
            } finally {
                soak.isOver = true;
                soak.clients.forEach(Client::abort);
            }
        }
    }

    private Figures measure() throws InterruptedException {
        createTraders();
        List<Jobs> jobs = new ArrayList<>();
        List<CompletableFuture<Void>> loops = new ArrayList<>();
        for (String region : cluster.regions()) {
            Jobs own = new Jobs(jobs.size(), connect(region), names, longestWait, outcomes, random.nextLong());
            jobs.add(own);
            loops.add(repeat(settings.jobsPerSecond / cluster.regions().size(), (_, _) -> own.runOne()));
        }
        loops.add(repeat(VANISHING_CLIENTS_PER_SECOND, (number, _) -> vanish(number)));
        figures.put("faults", applyFaults());
        isOver = true;
        loops.forEach(CompletableFuture::join);

        progress.accept("waiting for the last results");
        figures.checkEqual(
                0, Results.poll(outcomes.open::get, open -> open == 0, STALL.plus(longestWait)), "jobs with no end");
        checkTallies(jobs.stream().mapToLong(Jobs::notes).sum());
        clients.forEach(Client::close);
        figures.checkEqual(0, outcomes.wrong.get(), "wrong outcomes, such as " + outcomes.explanations);
        figures.put("outcomes_checked", outcomes.checked.doubleValue())
                .put("rejections", outcomes.rejected.doubleValue())
                .put("abandoned_promises", outcomes.abandoned.doubleValue())
                .put("samples", samples.size());
        judge("entries", Sample::entries);
        judge("heap_bytes", Sample::heapBytes);
        judge("resident_bytes", Sample::residentBytes);
        judge("disk_bytes", Sample::diskBytes);
        // Logs are nearly all of the disk, so they would hide a leak of rows.
        judge("disk_without_logs_bytes", Sample::bytesWithoutLogs);
        checkAtRest();
        return figures;
    }

    private void createTraders() {
        Client founder = connect("founder", cluster.regions().getFirst());
        BENCH.deploy(founder);
        List<Trader> traders = Results.each(
                founder,
                IntStream.range(0, names.size()).boxed().toList(),
                number -> Promise.of(founder.create(
                        names.get(number),
                        Trader.class,
                        BENCH.blueprint(TraderVat.class).onKernel(number / TRADERS_PER_KERNEL))));
        Results.each(founder, traders, trader -> trader.meet(traders));
    }

    private int applyFaults() throws InterruptedException {
        List<LocalNode> victims =
                cluster.nodes().stream().filter(node -> !spared.contains(node)).toList();
        var faults = new Faults(cluster, victims, List.of(FaultKind.values()), random.split());
        var nemesis = new Nemesis(cluster, random.split(), progress);
        long periodNanos = Math.min(PERIOD.toNanos(), settings.length.toNanos() / Trend.LEAST_SAMPLES);
        int count = 0;
        do {
            long nextNanos = System.nanoTime() + periodNanos;
            List<Fault> bout = faults.next(1 + random.nextInt(settings.overlap));
            count += bout.size();
            nemesis.apply(bout, LONGEST_FAULT);
            OpenLoop.sleepUntil(nextNanos);
            sample();
        } while (elapsed().compareTo(settings.length) < 0);
        return count;
    }

    private void sample() {
        // The clients let go of references when their collector runs, which could otherwise be minutes apart.
        System.gc();
        List<Footprint> footprints = spared.stream().map(Footprint::of).toList();
        cluster.awaitServing(STALL);
        dismissFailures();
        var sample = new Sample(
                total(Soak::entries),
                footprints.stream().mapToLong(Footprint::heapBytes).sum() / spared.size(),
                footprints.stream().mapToLong(Footprint::residentBytes).sum() / spared.size(),
                cluster.nodes().stream().mapToLong(Nodes::diskBytes).sum(),
                cluster.nodes().stream().mapToLong(Nodes::diskBytesWithoutLogs).sum());
        samples.add(sample);
        progress.accept(
                "%d entries, %.1f MiB of live heap and %d resident a node, %d MiB of disk; %d outcomes checked, %d wrong"
                        .formatted(
                                sample.entries,
                                sample.heapBytes / (double) (1 << 20),
                                sample.residentBytes >> 20,
                                sample.diskBytes >> 20,
                                outcomes.checked.get(),
                                outcomes.wrong.get()));
    }

    /** Jobs abandon calls on purpose, and the failures of those stay on disk until they are dismissed. */
    private void dismissFailures() {
        try (Inspector inspector = new Inspector(cluster.operatorOptions())) {
            inspector.dismissFailures();
        }
    }

    private void judge(String key, ToLongFunction<Sample> quantity) {
        Trend trend = Trend.of(samples.stream().map(quantity::applyAsLong).toList());
        figures.put(key + "_early", trend.early())
                .put(key + "_late", trend.late())
                .put(key + "_most", trend.most());
        figures.check(samples.size() < Trend.LEAST_SAMPLES || trend.isFlat(), key + " grew: " + trend);
    }

    private void checkTallies(long notes) {
        Client client = clients.getFirst();
        List<Trader.Tally> tallies = Results.each(
                client, names, name -> client.lookup(name, Trader.class).tally());
        figures.checkEqual(
                notes, tallies.stream().mapToLong(Trader.Tally::notes).sum(), "notes that were taken");
        figures.checkEqual(
                0, tallies.stream().mapToLong(Trader.Tally::outOfOrder).sum(), "notes out of order");
    }

    /** The traders are left running, since ending them would also end whatever they had leaked. */
    private void checkAtRest() {
        ToLongFunction<Census> passing =
                census -> census.promiseEntries() + census.continuations() + census.settledPromises();
        long left = Results.poll(() -> total(passing), count -> count == 0, STALL.plus(longestWait));
        figures.checkEqual(0, left, "promises and continuations at rest in " + cluster.censuses());
        figures.put("entries_after", (double) Math.max(left, Nodes.checkAtRest(cluster, figures)));
        figures.checkEqual(names.size(), total(Census::vats), "vats at rest");
        figures.checkEqual(clients.size(), total(Census::sessions), "sessions at rest");
        figures.checkEqual(names.size(), total(Census::objects), "objects at rest");
        // Each trader is known to the others, and to the directory.
        figures.checkEqual((long) names.size() * names.size(), total(Census::objectHandles), "references at rest");
    }

    private void vanish(long number) {
        String region = cluster.regions().get((int) (number % cluster.regions().size()));
        Jobs.vanish(cluster.clientOptions(region), names.get((int) (number % names.size())), outcomes);
    }

    private CompletableFuture<Void> repeat(double perSecond, OpenLoop.Operation operation) {
        return CompletableFuture.runAsync(
                () -> OpenLoop.run(perSecond, Long.MAX_VALUE, () -> isOver, operation),
                Thread.ofPlatform().daemon()::start);
    }

    private Client connect(String region) {
        return connect(region, region);
    }

    private Client connect(String session, String region) {
        clients.add(Client.connect(cluster.clientOptions(region).named(session)));
        return clients.getLast();
    }

    private long total(ToLongFunction<Census> count) {
        return cluster.censuses().stream().mapToLong(count).sum();
    }

    private static long entries(Census census) {
        return census.promiseEntries()
                + census.settledPromises()
                + census.continuations()
                + census.objects()
                + census.objectHandles()
                + census.vats()
                + census.sessions()
                + census.unacknowledgedFrames();
    }

    private Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
