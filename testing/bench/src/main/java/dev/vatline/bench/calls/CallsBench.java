package dev.vatline.bench.calls;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Durable calls a second: callers on one node increment counters on another, and get each new count back. */
public final class CallsBench {
    private static final int MOST_CALLERS = 32;
    private static final int MOST_SAMPLES_IN_FLIGHT = 16;

    /** With a few calls in flight, the JVM would take minutes to compile what they use. */
    private static final int LEAST_WARM_UP_IN_FLIGHT = 32;

    private static final int COUNTERS_PER_TURN = 1000;
    private static final int HEAP_MEBIBYTES = 2048;
    private static final Duration STALL = Duration.ofMinutes(1);

    /** Who makes the calls. */
    public enum Source {
        VATS,
        /** The Java client. */
        CLIENT,
        /** The Java client in a named session, with an idempotency key for each call. */
        ONCE,
        POST,
        KEYED_POST,
        /** Keyed calls, in POSTs that each have many. */
        KEYED_BATCH,
        WEBSOCKET,
        /** Vats, whose counters are kept by a service's Java workers. */
        SERVICE,
        /** Vats, whose counters are kept at a service's HTTP address. */
        SERVICE_POST;

        boolean isService() {
            return this == SERVICE || this == SERVICE_POST;
        }

        public boolean isPost() {
            return this == POST || this == KEYED_POST;
        }

        boolean isWeb() {
            return isPost() || this == KEYED_BATCH || this == WEBSOCKET;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /**
     * What to run.
     *
     * @param inFlight over all callers
     */
    public record Settings(
            int replicas,
            int kernelsPerNode,
            int objects,
            int inFlight,
            Source source,
            Duration warmUp,
            Duration length,
            int traceOneIn,
            long seed) {}

    private record Reading(long nanos, long cpuNanos, long ownCpuNanos, long answered) {}

    private final Settings settings;
    private final Client client;
    private final Consumer<String> progress;

    CallsBench(Settings settings, Client client, Consumer<String> progress) {
        this.settings = settings;
        this.client = client;
        this.progress = progress;
    }

    public static Figures run(Settings settings, List<String> javaOptions, Consumer<String> progress) {
        ClusterPlan plan = ClusterPlan.of(Math.max(2, settings.replicas))
                .regions(List.of("eu"))
                .replicas(settings.replicas)
                .kernelsPerNode(settings.kernelsPerNode)
                .heapMebibytes(HEAP_MEBIBYTES)
                .settings("[tracing]\none_in = " + settings.traceOneIn)
                .javaOptions(javaOptions);
        progress.accept("starting " + plan.describe());
        try (LocalCluster cluster = LocalCluster.start(plan);
                Client client = Client.connect(cluster.clientOptions("eu")
                        .onKernel(0)
                        .named(settings.source == Source.ONCE ? "bench" : null))) {
            BENCH.deploy(client);
            Figures figures = Nodes.whileAlive(
                    cluster, client, () -> new CallsBench(settings, client, progress).measure(cluster));
            Nodes.checkAtRest(cluster, figures);
            return figures;
        }
    }

    private Figures measure(LocalCluster cluster) {
        if (settings.source.isService()) {
            try (var outside = new OutsideCounters(settings, cluster, client);
                    WayIn way = WayIn.open(settings, cluster, client, List.of(), List.of())) {
                return measure(outside::lanesOf, way, outside::counts, () -> Nodes.cpuNanos(cluster));
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }
        List<String> vats = IntStream.range(0, settings.kernelsPerNode)
                .mapToObj(number -> "counters-" + number)
                .toList();
        List<CounterRack> racks = makeRacks(vats);
        IntFunction<CounterRack> rackOf = key -> racks.get(key % racks.size());
        List<Integer> keys = IntStream.range(0, settings.objects).boxed().toList();
        List<Counter> counters =
                Results.each(client, keys, key -> Promise.of(rackOf.apply(key).newCounter()));
        Supplier<List<Long>> counts = () -> settings.source.isWeb()
                ? Results.each(client, keys, key -> rackOf.apply(key).count(key))
                : Results.each(client, counters, Counter::count);
        try (WayIn way = WayIn.open(settings, cluster, client, vats, counters)) {
            return measure(_ -> counters, way, counts, () -> Nodes.cpuNanos(cluster));
        }
    }

    private Figures measure(
            IntFunction<List<Counter>> countersOf, WayIn way, Supplier<List<Long>> counts, LongSupplier cpuNanos) {
        int count = Math.min(settings.inFlight, MOST_CALLERS);
        List<Integer> numbers = IntStream.range(0, count).boxed().toList();
        List<Caller> callers =
                numbers.stream().map(number -> makeCaller(number, way)).toList();
        numbers.forEach(number -> countersOf.apply(number).stream()
                .gather(Gatherers.windowFixed(COUNTERS_PER_TURN))
                .forEach(some -> client.await(callers.get(number).meet(some), Results.PATIENCE)));

        progress.accept("warming up for " + settings.warmUp.toSeconds() + " s");
        long third = settings.warmUp.toNanos() / 3;
        start(callers, Math.max(settings.inFlight, LEAST_WARM_UP_IN_FLIGHT));
        OpenLoop.sleepUntil(System.nanoTime() + 2 * third);
        stop(callers);
        start(callers, settings.inFlight);
        OpenLoop.sleepUntil(System.nanoTime() + third);
        progress.accept("measuring for " + settings.length.toSeconds() + " s");
        Reading first = read(callers, true, cpuNanos);
        OpenLoop.sleepUntil(first.nanos + settings.length.toNanos());
        Reading last = read(callers, false, cpuNanos);
        List<Caller.Progress> finals = stop(callers);

        Latencies latencies = new Latencies();
        Results.each(client, callers, Caller::latencies).forEach(buckets -> buckets.forEach(latencies::record));
        long calls = last.answered - first.answered;
        Figures figures = new Figures()
                .put("calls_per_s", calls * 1e9 / (last.nanos - first.nanos))
                .put("cpu_us_per_call", (last.cpuNanos - first.cpuNanos) / 1e3 / calls)
                .put("p50_ms", latencies.millisAt(50))
                .put("p99_ms", latencies.millisAt(99))
                .put("calls", (double) calls)
                .put("timed_calls", (double) latencies.count());
        if (settings.source != Source.VATS) {
            figures.put("client_cpu_us_per_call", (last.ownCpuNanos - first.ownCpuNanos) / 1e3 / calls);
        }
        figures.check(calls > 0, "no call was answered");
        Tally tally = new Tally(settings.objects);
        numbers.forEach(number -> tally.add(seedOf(number), finals.get(number)));
        tally.check(counts.get(), figures);
        return figures;
    }

    private void start(List<Caller> callers, int inFlight) {
        List<Integer> numbers = IntStream.range(0, callers.size()).boxed().toList();
        Results.each(client, numbers, number -> callers.get(number).start((inFlight + number) / callers.size()));
    }

    private List<Caller.Progress> stop(List<Caller> callers) {
        return Results.poll(
                () -> Results.each(client, callers, Caller::stop),
                all -> all.stream().allMatch(caller -> caller.answered() == caller.sent()),
                STALL);
    }

    /** One vat in each kernel of the second node. */
    private List<CounterRack> makeRacks(List<String> names) {
        return IntStream.range(0, names.size())
                .mapToObj(number -> client.create(
                        names.get(number),
                        CounterRack.class,
                        BENCH.blueprint(CounterRack.Saved.class).onKernel(names.size() + number)))
                .toList();
    }

    private Caller makeCaller(int number, WayIn way) {
        int stride = Math.max(1, settings.inFlight / MOST_SAMPLES_IN_FLIGHT);
        return switch (settings.source) {
            case CLIENT, ONCE, POST, KEYED_POST, KEYED_BATCH, WEBSOCKET ->
                new ClientCaller(way, seedOf(number), stride, progress);
            case VATS, SERVICE, SERVICE_POST ->
                client.await(
                        client.create(
                                "caller-" + number,
                                Caller.class,
                                BENCH.blueprint(VatCaller.class, seedOf(number), stride)
                                        .onKernel(number % settings.kernelsPerNode)),
                        Results.PATIENCE);
        };
    }

    private long seedOf(int caller) {
        return Mix.of(settings.seed, caller);
    }

    /** The callers count at some moment while they are asked, so the reading's time is the middle of that. */
    private Reading read(List<Caller> callers, boolean sampling, LongSupplier cpuNanos) {
        long before = System.nanoTime();
        long answered = Results.each(client, callers, caller -> caller.measure(sampling)).stream()
                .mapToLong(Caller.Progress::answered)
                .sum();
        long nanos = before + (System.nanoTime() - before) / 2;
        long own = ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toNanos();
        return new Reading(nanos, cpuNanos.getAsLong(), own, answered);
    }
}
