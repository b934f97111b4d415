package dev.vatline.bench.chain;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.Inspector;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/**
 * One of a run's load generators. It sets up and audits its share of the stations, and times chains from its own region.
 * The generators keep in step at a {@link Board}, where each also gets all the others' histograms and checksums.
 */
final class Generator {
    private static final int ACCOUNTS_PER_DESK = 16;

    /** For each desk. That is enough for 15,000 calls a second on each node, in spite of the delays between regions. */
    private static final int SATURATING_OPERATIONS = 24;

    /** The search for the capacity ends when the promises' scale is this share of the scale that the cluster carries with them. */
    private static final double MATCHING_SHARE = 0.8;

    private static final Duration MEETING_PATIENCE = Duration.ofMinutes(20);
    private static final Duration STALL = Duration.ofMinutes(2);

    private final Client client;
    private final ChainBench.Settings settings;
    private final ChainBench.Share share;
    private final Consumer<String> progress;
    private final Layout layout;
    private final List<Integer> numbers;
    private final String terms;
    private final String boardName;
    private final Board board;
    private List<Station> stations = List.of();
    private List<Desk> desks = List.of();

    Generator(Client client, ChainBench.Settings settings, ChainBench.Share share, Consumer<String> progress) {
        this.client = client;
        this.settings = settings;
        this.share = share;
        this.progress = progress;
        layout =
                new Layout(client.clusterMap(), share.run(), settings.seed(), settings.vatsPerNode(), settings.shape());
        numbers = IntStream.range(0, layout.stations.size())
                .filter(rank -> rank % share.generators() == share.generator())
                .mapToObj(layout.stations::get)
                .toList();
        terms = settings + ", " + share.generators() + " generators, " + layout.stations.size() + " vats";
        boardName = "bench/" + share.run() + "/board";
        BENCH.deploy(client);
        board = client.getOrCreate(
                boardName, Board.class, BENCH.blueprint(Board.Saved.class, share.generators(), terms));
    }

    /** @param operator how to ask the nodes what they have spent */
    Figures run(ClientOptions operator) {
        try (Inspector inspector = new Inspector(operator)) {
            return measure(inspector);
        }
    }

    /**
     * Times chains for as long as the script runs. For a run with one generator.
     *
     * @param shareOfCapacity if it is given, it sets the load in place of the settings' scale
     */
    Figures run(boolean isMovable, OptionalDouble shareOfCapacity, BiConsumer<ChainLog, Figures> script) {
        Figures figures = new Figures();
        Stopwatch stopwatch = start(isMovable, () -> {
            if (shareOfCapacity.isEmpty()) {
                return settings.scale();
            }
            double capacityScale = capacityScale();
            double scale = shareOfCapacity.getAsDouble() * capacityScale;
            figures.put("capacity_scale", capacityScale).put("scale", scale);
            return scale;
        });
        var first = sample();
        stopwatch.run(settings.warmUp(), false);
        var played = CompletableFuture.runAsync(
                () -> script.accept(stopwatch.chains, figures),
                Thread.ofPlatform().daemon()::start);
        stopwatch.runUntil(played::isDone);
        played.join();
        Sample last = sample().join();
        figures.put("vat_calls_per_s", last.callsPerSecondSince(first.join()))
                .put("unresolved_promises", (double) last.ledger.held());
        check(finish(stopwatch), figures);
        return figures;
    }

    private Stopwatch start(boolean isMovable, DoubleSupplier scale) {
        meet("joined");
        setUp(isMovable);
        Stopwatch stopwatch = new Stopwatch(client, layout, settings, share.generator(), progress);
        meet("linked");
        if (settings.load() == ChainBench.Load.PEAK) {
            startDesks(scale.getAsDouble());
        }
        progress.accept("warming up for " + settings.warmUp().toSeconds() + " s");
        return stopwatch;
    }

    private Ledger finish(Stopwatch stopwatch) {
        Ledger own = stopwatch.finish();
        progress.accept("draining and checking");
        return own.plus(drain());
    }

    private Figures measure(Inspector inspector) {
        Costs costs = new Costs(inspector);
        Stopwatch stopwatch = start(false, settings::scale);
        // A reading calls every desk and node at once. That is no part of the load, so no timed chain is under way.
        Duration margin = settings.warmUp().dividedBy(5);
        stopwatch.run(settings.warmUp().minus(margin), false);
        readOnce(costs);
        var first = sample();
        stopwatch.run(margin, false);

        progress.accept("measuring for " + settings.length().toSeconds() + " s");
        stopwatch.run(settings.length(), true);
        stopwatch.run(margin.dividedBy(4), false);
        var last = sample();
        readOnce(costs);
        Ledger ledger = finish(stopwatch);
        List<Board.Report> reports = meet(
                "report",
                new Board.Report(
                        ledger,
                        last.join().callsPerSecondSince(first.join()),
                        last.join().ledger.held(),
                        List.of(
                                stopwatch.chains.all().encode(),
                                stopwatch.laterCalls.encode(),
                                stopwatch.chains.allOverFloor().encode()),
                        costs.figures(layout.nodes)));
        Figures figures = merge(reports, stopwatch.commonFloorMillis());
        if (settings.explained()) {
            SlowestChains slowest = stopwatch.explain(inspector);
            slowest.lines().forEach(progress);
            slowest.addTo(figures);
        }
        return figures;
    }

    /** Ends this generator's vats. The last meeting keeps the board until everyone has read it. */
    void cleanUp() {
        Results.each(client, numbers, number -> client.end(layout.plan.nameOf(number)));
        meet("cleaned");
        if (share.generator() == 0) {
            client.await(client.end(boardName), Results.PATIENCE);
        }
    }

    private void readOnce(Costs costs) {
        if (share.generator() == 0) {
            costs.read();
        }
    }

    private void setUp(boolean isMovable) {
        progress.accept("creating " + numbers.size() + " of " + layout.stations.size() + " vats");
        Plan plan = layout.plan;
        stations = Results.each(client, numbers, number -> {
            Blueprint station = BENCH.blueprint(StationVat.class, plan, number);
            return Promise.of(client.create(
                    plan.nameOf(number),
                    Station.class,
                    isMovable
                            ? station.inRegion(layout.regions.get(plan.regionOf(number)))
                            : station.onKernel(layout.kernelOf(number))));
        });
        if (isMovable) {
            // A vat that is created on a kernel stays there, and one that is moved there need not.
            Results.each(
                    client,
                    numbers,
                    number -> client.frontDesk()
                            .move(Move.to(plan.nameOf(number), layout.kernelOf(number), Move.Authority.OPERATOR)));
        }
        meet("created");
        progress.accept("linking them");
        int accounts = settings.load() == ChainBench.Load.PEAK ? ACCOUNTS_PER_DESK : 0;
        desks = Results.each(client, IntStream.range(0, numbers.size()).boxed().toList(), index -> {
            List<Integer> chosen = IntStream.range(0, accounts)
                    .mapToObj(slot -> layout.account(Mix.of(settings.seed(), ~numbers.get(index), slot)))
                    .toList();
            return Promise.of(stations.get(index).open(chosen));
        });
    }

    /**
     * The largest scale that the cluster carries when it is never short of work. Unresolved promises grow with the scale and
     * make each call dearer, so they are added in steps until they match what is carried.
     */
    private double capacityScale() {
        progress.accept("measuring the capacity");
        Duration step = settings.warmUp().dividedBy(4);
        Results.each(client, desks, desk -> desk.saturate(SATURATING_OPERATIONS, limit()));
        OpenLoop.sleep(step.multipliedBy(2));
        double carried = carriedScale(step);
        double promised = 0;
        while (promised < MATCHING_SHARE * carried) {
            promised += (carried - promised) / 2;
            keepPromises(promised);
            OpenLoop.sleep(step);
            carried = carriedScale(step);
            progress.accept("with the promises of scale %.1f, it carries %.1f".formatted(promised, carried));
        }
        Results.each(client, desks, desk -> desk.saturate(0, limit()));
        Results.poll(this::readDesks, ledger -> ledger.open() == 0, STALL);
        return Math.max(promised, carried);
    }

    private double carriedScale(Duration period) {
        var first = sample();
        OpenLoop.sleep(period);
        return sample().join().callsPerSecondSince(first.join()) / PeakMix.CALLS_PER_NODE_SECOND / layout.nodes;
    }

    private void keepPromises(double scale) {
        int promises = (int) Math.ceil(PeakMix.PROMISES_PER_NODE * nodesPerDesk() * scale);
        Results.each(client, desks, desk -> desk.keep(promises, limit()));
    }

    private void startDesks(double scale) {
        keepPromises(scale);
        double callsPerSecond = PeakMix.CALLS_PER_NODE_SECOND * nodesPerDesk() * scale;
        Results.each(client, desks, desk -> desk.start(callsPerSecond, limit()));
        meet("started");
    }

    private double nodesPerDesk() {
        return (double) layout.nodes / layout.stations.size();
    }

    private Duration limit() {
        return settings.warmUp().plus(settings.length()).plus(Results.PATIENCE);
    }

    private record Sample(Ledger ledger, long nanos) {
        double callsPerSecondSince(Sample earlier) {
            return (ledger.calls() - earlier.ledger.calls()) * 1e9 / (nanos - earlier.nanos);
        }
    }

    /** Reads the desks on another thread, so that the schedule of chains has no gap. */
    private CompletableFuture<Sample> sample() {
        long nanos = System.nanoTime();
        return CompletableFuture.supplyAsync(
                () -> new Sample(settings.load() == ChainBench.Load.PEAK ? readDesks() : Ledger.EMPTY, nanos),
                Thread::startVirtualThread);
    }

    private Ledger drain() {
        Results.each(client, desks, Desk::stop);
        meet("stopped");
        Results.each(client, stations, Station::releaseAll);
        Ledger sent = Results.poll(this::readDesks, ledger -> ledger.open() == 0 && ledger.held() == 0, STALL);
        meet("drained");
        return Results.each(client, stations, Station::ledger).stream().reduce(sent, Ledger::plus);
    }

    private Ledger readDesks() {
        return Results.each(client, desks, Desk::ledger).stream().reduce(Ledger.EMPTY, Ledger::plus);
    }

    private Figures merge(List<Board.Report> reports, OptionalDouble floorMillis) {
        Latencies chains = new Latencies();
        Latencies laterCalls = new Latencies();
        Latencies overFloor = new Latencies();
        for (Board.Report report : reports) {
            chains.merge(report.histograms().get(0));
            laterCalls.merge(report.histograms().get(1));
            overFloor.merge(report.histograms().get(2));
        }
        Ledger total = reports.stream().map(Board.Report::ledger).reduce(Ledger.EMPTY, Ledger::plus);
        Figures figures = new Figures().put("chains", (double) chains.count());
        floorMillis.ifPresent(
                floor -> figures.put("floor_ms", floor).put("p99_over_floor", chains.millisAt(99) / floor));
        figures.put("p50_ms", chains.millisAt(50))
                .put("p99_ms", chains.millisAt(99))
                .put("worst_ms", chains.millisAt(100))
                .put("p50_over_floor_ms", overFloor.millisAt(50))
                .put("p99_over_floor_ms", overFloor.millisAt(99))
                .put("later_call_ms", laterCalls.millisAt(50))
                .put("nodes", layout.nodes)
                .put("replicas", client.clusterMap().kernel(0).replicas().size())
                .put("vats", layout.stations.size())
                .put(
                        "vat_calls_per_s",
                        reports.stream()
                                .mapToDouble(Board.Report::callsPerSecond)
                                .sum())
                .put("unresolved_promises", (double)
                        reports.stream().mapToLong(Board.Report::held).sum());
        if (settings.shape() == ChainBench.Shape.NEAR) {
            int fewest = IntStream.range(0, layout.regions.size())
                    .map(layout::nodesIn)
                    .min()
                    .orElseThrow();
            figures.put("machines_on_path", Math.min(Plan.HOPS, fewest));
        }
        double timedCalls = settings.chainsPerSecond() * share.generators() * (Plan.HOPS + 1);
        double callsPerNode = (figures.get("vat_calls_per_s") + timedCalls) / layout.nodes;
        reports.stream()
                .flatMap(report -> report.costs().stream())
                .forEach(
                        cost -> figures.put(cost.key(), cost.isPerCall() ? cost.value() / callsPerNode : cost.value()));
        figures.check(chains.count() > 0, "no chain was timed");
        check(total, figures);
        return figures;
    }

    private static void check(Ledger total, Figures figures) {
        figures.checkEqual(0, total.wrong(), "failed or wrong answers");
        figures.checkEqual(0, total.open() + total.held(), "calls with no answer");
        figures.check(total.checksum() == 0, "a call was lost, ran twice or ran in the wrong vat");
    }

    private void meet(String meeting) {
        meet(meeting, Board.Report.NOTHING);
    }

    private List<Board.Report> meet(String meeting, Board.Report report) {
        return client.await(board.meet(meeting, share.generator(), terms, report), MEETING_PATIENCE);
    }
}
