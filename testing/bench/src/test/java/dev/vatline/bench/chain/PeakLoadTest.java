package dev.vatline.bench.chain;

import static dev.vatline.bench.load.BundledProgram.BENCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.vatline.api.Promise;
import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class PeakLoadTest {
    @Test
    void theMixIsWhatItSays() {
        int operations = 200_000;
        Map<PeakMix, Integer> drawn = new EnumMap<>(PeakMix.class);
        IntStream.range(0, operations).forEach(i -> drawn.merge(PeakMix.draw(Mix.unit(Mix.of(0, i))), 1, Integer::sum));
        double calls = operations / PeakMix.OPERATIONS_PER_CALL;
        double holdShare =
                (double) PeakMix.PROMISES_PER_NODE / PeakMix.PROMISE_LIFE.toSeconds() / PeakMix.CALLS_PER_NODE_SECOND;
        double made = drawn.entrySet().stream()
                .mapToDouble(entry -> entry.getKey().calls * entry.getValue())
                .sum();

        assertThat(made / calls + holdShare).isCloseTo(1, withinPercentage(1));
        assertThat(drawn.get(PeakMix.CHAIN) * Plan.HOPS / calls).isGreaterThan(0.5);
        assertThat(drawn.get(PeakMix.HAND_OVER) / calls).isCloseTo(0.10, withinPercentage(3));
        assertThat(drawn.get(PeakMix.OVERDRAFT) / calls).isCloseTo(0.01, withinPercentage(6));
    }

    @Test
    void aNearChainVisitsTenKernels() {
        Plan plan = new Plan("test", 3, List.of(12, 12, 12), 50, 0);
        List<Integer> path = IntStream.iterate(plan.station(1, 77), at -> plan.follow(at, plan.linkInto(1, at)))
                .limit(Plan.HOPS)
                .boxed()
                .toList();

        assertThat(path).extracting(plan::regionOf).containsOnly(1);
        assertThat(path).extracting(plan::kernelOf).doesNotHaveDuplicates();
    }

    @Test
    void theLedgersBalanceAndOneStrayCallUpsetsThem() {
        World world = World.plan().seed(5).nodesPerRegion(1).replicas(1).start();
        Client client = world.client("east");
        BENCH.deploy(client);
        Plan plan = new Plan("test", 5, List.of(1, 1, 1), 3, 0);
        List<Integer> numbers = IntStream.range(0, 9).boxed().toList();
        List<Station> stations = Results.each(
                client,
                numbers,
                number -> Promise.of(client.create(
                        plan.nameOf(number),
                        Station.class,
                        BENCH.blueprint(StationVat.class, plan, number).onKernel(plan.regionOf(number)))));
        List<Desk> desks = Results.each(client, stations, station -> Promise.of(station.open(numbers)));

        Results.each(client, desks, desk -> desk.keep(30, Duration.ofSeconds(10)));
        Results.each(client, desks, desk -> desk.start(100, Duration.ofSeconds(10)));
        world.run(Duration.ofSeconds(15));
        Results.each(client, stations, Station::releaseAll);
        world.assertTablesEmpty();

        Ledger sent = Results.each(client, desks, Desk::ledger).stream().reduce(Ledger.EMPTY, Ledger::plus);
        assertThat(sent.calls()).isBetween(7500L, 9500L);
        assertThat(Results.each(client, stations, Station::ledger).stream().reduce(sent, Ledger::plus))
                .isEqualTo(new Ledger(0, sent.calls(), 0, 0, 0));
        client.await(stations.getFirst().deposit(1));
        assertThat(Results.each(client, stations, Station::ledger).stream()
                        .reduce(sent, Ledger::plus)
                        .checksum())
                .isNotZero();
    }
}
