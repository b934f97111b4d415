package dev.vatline.bench.chain;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.Results;
import dev.vatline.bench.load.Zipf;
import dev.vatline.client.Client;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.store.Space;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The peak's mix on simulated nodes, with as many calls and promises for each vat as at the whole peak. */
final class SimulatedPeak {
    private static final int PEAK_VATS_PER_NODE = 50;
    private static final int ACCOUNTS_PER_DESK = 16;
    private static final Duration LIMIT = Duration.ofHours(1);

    /** What all the kernels have done so far, by space. */
    record Counts(
            long calls,
            Map<Space, Long> lookups,
            Map<Space, Long> reads,
            Map<Space, Long> writes,
            Map<Space, Long> bytes) {}

    final World world;
    private final List<Kernel> kernels = new ArrayList<>();
    private final List<CountedRows> stores = new ArrayList<>();
    private final Client client;
    private final List<Desk> desks;

    SimulatedPeak(dev.vatline.simulator.Plan cluster, int vatsPerNode) {
        this(cluster, 3, 1, vatsPerNode);
    }

    /** @param regions how many of the three have vats */
    SimulatedPeak(dev.vatline.simulator.Plan cluster, int regions, int nodesPerRegion, int vatsPerNode) {
        world = cluster.nodesPerRegion(nodesPerRegion)
                .wrapKernels((id, rows, programs, settings) -> {
                    stores.add(new CountedRows(rows));
                    kernels.add(Kernel.open(id, stores.getLast(), programs, settings));
                    return kernels.getLast();
                })
                .start();
        client = world.client("east");
        BENCH.deploy(client);
        Plan plan = new Plan("test", 5, Collections.nCopies(regions, nodesPerRegion), vatsPerNode, 0);
        List<Integer> numbers = IntStream.range(0, regions * nodesPerRegion * vatsPerNode)
                .boxed()
                .toList();
        List<Station> stations = Results.each(
                client,
                numbers,
                number -> Promise.of(client.create(
                        plan.nameOf(number),
                        Station.class,
                        BENCH.blueprint(StationVat.class, plan, number)
                                .onKernel(plan.regionOf(number) * nodesPerRegion + plan.kernelOf(number)))));
        desks = Results.each(
                client,
                numbers,
                number -> Promise.of(stations.get(number)
                        .open(IntStream.range(0, ACCOUNTS_PER_DESK)
                                .mapToObj(slot -> Zipf.rank(numbers.size(), Mix.of(number, slot)))
                                .toList())));
        Results.each(client, desks, desk -> desk.keep(PeakMix.PROMISES_PER_NODE / PEAK_VATS_PER_NODE, LIMIT));
        Results.each(
                client, desks, desk -> desk.start((double) PeakMix.CALLS_PER_NODE_SECOND / PEAK_VATS_PER_NODE, LIMIT));
    }

    /** The calls are those that the desks have begun. Asking them adds one call for each vat. */
    Counts counts() {
        Ledger sent = Results.each(client, desks, Desk::ledger).stream().reduce(Ledger.EMPTY, Ledger::plus);
        if (sent.wrong() > 0) {
            throw new AssertionError(sent.wrong() + " answers were wrong");
        }
        Map<Space, Long> lookups = new EnumMap<>(Space.class);
        kernels.forEach(kernel -> kernel.lookups().forEach((space, count) -> lookups.merge(space, count, Long::sum)));
        return new Counts(
                sent.calls(), lookups, sum(rows -> rows.reads), sum(rows -> rows.writes), sum(rows -> rows.bytes));
    }

    private Map<Space, Long> sum(Function<CountedRows, long[]> counter) {
        Map<Space, Long> sums = new EnumMap<>(Space.class);
        for (Space space : Space.values()) {
            sums.put(
                    space,
                    stores.stream()
                            .mapToLong(rows -> counter.apply(rows)[space.code()])
                            .sum());
        }
        return sums;
    }
}
