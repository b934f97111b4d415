package dev.vatline.bench.chain;

import dev.vatline.api.Promise;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.cluster.Inspector;
import dev.vatline.node.telemetry.TraceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends one client's chains on a fixed schedule, times them and checks where each ended. */
final class Stopwatch {
    private static final int FIRST_STATIONS = 256;
    private static final Duration CHAIN_PATIENCE = Duration.ofMinutes(2);
    private static final int FAILURES_SHOWN = 5;

    final ChainLog chains = new ChainLog();
    final Latencies laterCalls = new Latencies();

    private final Client client;
    private final Plan plan;
    private final Itinerary itinerary;
    private final ChainBench.Settings settings;
    private final Consumer<String> progress;
    private final List<Integer> firstNumbers;
    private final List<Station> firstStations;
    private final long seed;
    private final AtomicLong open = new AtomicLong();
    private final AtomicLong wrong = new AtomicLong();
    private long sent;
    private long checksum;

    Stopwatch(Client client, Layout layout, ChainBench.Settings settings, int generator, Consumer<String> progress) {
        this.client = client;
        this.plan = layout.plan;
        this.settings = settings;
        this.progress = progress;
        seed = Mix.of(settings.seed(), -1, generator);
        int home = layout.regions.indexOf(
                client.clusterMap().kernel(client.kernel()).region());
        itinerary = new Itinerary(plan, settings.shape(), home);
        firstNumbers = IntStream.range(0, FIRST_STATIONS)
                .mapToObj(draw -> layout.accountIn(itinerary.firstRegion(draw), Mix.of(seed, draw)))
                .toList();
        firstStations = Results.each(
                client, firstNumbers, number -> Promise.of(client.lookup(plan.nameOf(number), Station.class)));
    }

    /** Returns when the last chain has started. */
    void run(Duration length, boolean timed) {
        long count = (long) (settings.chainsPerSecond() * length.toMillis() / 1000);
        OpenLoop.run(
                settings.chainsPerSecond(), count, () -> false, (_, scheduledNanos) -> start(scheduledNanos, timed));
    }

    /** Times chains until it is told to stop. */
    void runUntil(BooleanSupplier stop) {
        OpenLoop.run(
                settings.chainsPerSecond(), Long.MAX_VALUE, stop, (_, scheduledNanos) -> start(scheduledNanos, true));
    }

    /** Every chain ends or times out, so this does not wait for ever. */
    Ledger finish() {
        Results.poll(open::get, count -> count == 0, CHAIN_PATIENCE.multipliedBy(3));
        chains.lines().forEach(progress);
        return new Ledger(checksum, 0, 0, 0, wrong.get() + open.get());
    }

    /** Reads the traces of this client's slowest chains. */
    SlowestChains explain(Inspector inspector) {
        SlowestChains slowest = new SlowestChains(client.clusterMap()::node, settings.delayMillis());
        chains.slowest()
                .forEach(chain ->
                        slowest.add(chain.nanosOverFloor() / 1e6, inspector.spans(traceOf(chain.startNanos()))));
        return slowest;
    }

    private TraceId traceOf(long scheduledNanos) {
        return new TraceId(seed, Mix.of(seed, scheduledNanos));
    }

    /** Empty if the chains do not all have the same. */
    OptionalDouble commonFloorMillis() {
        return settings.shape() == ChainBench.Shape.MIXED
                ? OptionalDouble.empty()
                : OptionalDouble.of(floorMillis(0, 0));
    }

    private double floorMillis(long id, int slot) {
        return itinerary.crossings(id, firstNumbers.get(slot)) * settings.delayMillis();
    }

    private void start(long scheduledNanos, boolean timed) {
        long id = Mix.of(seed, ~sent++);
        int slot = Mix.below(FIRST_STATIONS, id);
        List<Chain> made = new ArrayList<>(1);
        Supplier<Station> calls = () -> {
            made.add(Chain.send(
                    plan, id, firstStations.get(slot), firstNumbers.get(slot), step -> itinerary.link(id, step)));
            return made.getFirst().end();
        };
        Station end = settings.explained()
                ? client.traced("00-" + traceOf(scheduledNanos) + "-0000000000000001-01", () -> send(id, calls))
                : send(id, calls);
        int expected = made.getFirst().endStation();
        checksum += made.getFirst().checksum();
        ChainLog.Entry entry = timed ? chains.start(scheduledNanos, Math.round(floorMillis(id, slot) * 1e6)) : null;
        open.incrementAndGet();
        var _ = inTime(client.future(end))
                .thenCompose(station -> callAgain(station, expected, entry))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        fail(failure, entry);
                    }
                    open.decrementAndGet();
                });
    }

    private Station send(long id, Supplier<Station> calls) {
        if (settings.keyed()) {
            return client.once(new UUID(id, Mix.of(seed, id)).toString(), calls);
        }
        return settings.callByCall() ? calls.get() : client.together(calls);
    }

    /** The later call asks the returned reference who it is, and only the right answer makes the chain count. */
    private CompletableFuture<Void> callAgain(Station end, int expected, ChainLog.@Nullable Entry entry) {
        long endedNanos = System.nanoTime();
        if (entry != null) {
            entry.ended(endedNanos);
        }
        return inTime(client.future(end.number())).thenAccept(number -> {
            if (number != expected) {
                throw new IllegalStateException("it ended at station " + number + ", not " + expected);
            }
            if (entry != null) {
                laterCalls.record(System.nanoTime() - endedNanos);
            }
        });
    }

    private void fail(Throwable failure, ChainLog.@Nullable Entry entry) {
        if (entry != null) {
            entry.failed();
        }
        if (wrong.incrementAndGet() <= FAILURES_SHOWN) {
            progress.accept("a chain failed: " + failure.getMessage());
        }
    }

    private static <T> CompletableFuture<T> inTime(CompletableFuture<T> future) {
        return future.orTimeout(CHAIN_PATIENCE.toSeconds(), TimeUnit.SECONDS);
    }
}
