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
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Durable calls a second: callers on one node increment counters on another, and get each new count back. */
final class CallsBench {
    private static final int MOST_CALLERS = 32;
    private static final int MOST_SAMPLES_IN_FLIGHT = 16;

    /** With a few calls in flight, the JVM would take minutes to compile what they use. */
    private static final int LEAST_WARM_UP_IN_FLIGHT = 32;

    private static final int COUNTERS_PER_TURN = 1000;
    private static final int HEAP_MEBIBYTES = 2048;
    private static final Duration STALL = Duration.ofMinutes(1);

    /** Who makes the calls. */
    enum Source {
        VATS,
        CLIENT
    }

    private record Reading(long nanos, long cpuNanos, long ownCpuNanos, long answered) {}

    private final CallsCommand command;
    private final Client client;

    CallsBench(CallsCommand command, Client client) {
        this.command = command;
        this.client = client;
    }

    static Figures run(CallsCommand command) {
        ClusterPlan plan = ClusterPlan.of(Math.max(2, command.replicas))
                .regions(List.of("eu"))
                .replicas(command.replicas)
                .kernelsPerNode(command.kernels)
                .heapMebibytes(HEAP_MEBIBYTES)
                .settings("[tracing]\none_in = " + command.traceOneIn);
        try (LocalCluster cluster = command.start(plan);
                Client client = Client.connect(cluster.clientOptions("eu").onKernel(0))) {
            BENCH.deploy(client);
            Figures figures = Nodes.whileAlive(
                    cluster, client, () -> new CallsBench(command, client).measure(() -> Nodes.cpuNanos(cluster)));
            Nodes.checkAtRest(cluster, figures);
            return figures;
        }
    }

    private Figures measure(LongSupplier cpuNanos) {
        List<Counter> counters = makeCounters();
        int count = Math.min(command.inFlight, MOST_CALLERS);
        List<Integer> numbers = IntStream.range(0, count).boxed().toList();
        List<Caller> callers = numbers.stream().map(this::makeCaller).toList();
        counters.stream()
                .gather(Gatherers.windowFixed(COUNTERS_PER_TURN))
                .forEach(some -> Results.each(client, callers, caller -> caller.meet(some)));

        command.tell("warming up for " + command.warmUpSeconds + " s");
        long third = Duration.ofSeconds(command.warmUpSeconds).toNanos() / 3;
        start(callers, Math.max(command.inFlight, LEAST_WARM_UP_IN_FLIGHT));
        OpenLoop.sleepUntil(System.nanoTime() + 2 * third);
        stop(callers);
        start(callers, command.inFlight);
        OpenLoop.sleepUntil(System.nanoTime() + third);
        command.tell("measuring for " + command.seconds + " s");
        Reading first = read(callers, true, cpuNanos);
        OpenLoop.sleepUntil(first.nanos + Duration.ofSeconds(command.seconds).toNanos());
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
        if (command.source == Source.CLIENT) {
            figures.put("client_cpu_us_per_call", (last.ownCpuNanos - first.ownCpuNanos) / 1e3 / calls);
        }
        figures.check(calls > 0, "no call was answered");
        Tally tally = new Tally(command.objects);
        numbers.forEach(number -> tally.add(seedOf(number), finals.get(number)));
        tally.check(Results.each(client, counters, Counter::count), figures);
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

    /** One vat in each kernel of the second node, with the counters dealt out among them. */
    private List<Counter> makeCounters() {
        int kernels = command.kernels;
        List<Counter> vats = IntStream.range(0, kernels)
                .mapToObj(number -> client.create(
                        "counters-" + number,
                        Counter.class,
                        BENCH.blueprint(Counter.Saved.class).onKernel(kernels + number)))
                .toList();
        return Results.each(
                client,
                IntStream.range(0, command.objects).boxed().toList(),
                key -> Promise.of(vats.get(key % kernels).sibling()));
    }

    private Caller makeCaller(int number) {
        int stride = Math.max(1, command.inFlight / MOST_SAMPLES_IN_FLIGHT);
        return switch (command.source) {
            case CLIENT -> new ClientCaller(client, seedOf(number), stride);
            case VATS ->
                client.await(
                        client.create(
                                "caller-" + number,
                                Caller.class,
                                BENCH.blueprint(VatCaller.class, seedOf(number), stride)
                                        .onKernel(number % command.kernels)),
                        Results.PATIENCE);
        };
    }

    private long seedOf(int caller) {
        return Mix.of(command.seed, caller);
    }

    /** The callers count at some moment while they are asked, so the reading's time is the middle of that. */
    private Reading read(List<Caller> callers, boolean sampling, LongSupplier cpuNanos) {
        long before = System.nanoTime();
        long answered = Results.each(client, callers, caller -> caller.measure(sampling)).stream()
                .mapToLong(Caller.Progress::answered)
                .sum();
        long nanos = before + (System.nanoTime() - before) / 2;
        return new Reading(nanos, cpuNanos.getAsLong(), Nodes.ownCpuNanos(), answered);
    }
}
