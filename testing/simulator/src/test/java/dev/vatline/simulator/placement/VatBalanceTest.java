package dev.vatline.simulator.placement;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Directory;
import dev.vatline.client.Client;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Vats follow the load, on machines with a finite processor. Each takes 20 calls a second, and 3% of a core. */
class VatBalanceTest {
    private final Plan plan =
            World.plan().regions("east").costs(Costs.TWO_CORES).turnTimes(_ -> Duration.ofNanos(1_500_000));

    @Test
    void aCrowdedKernelGivesVatsAwayUntilTheLoadIsEven() {
        World world = plan.start();
        Traffic traffic = Traffic.movable(world, 24, _ -> 0);
        double before = unevenness(world);
        world.run(ofSeconds(40));
        List<ListedMove> moves = new Operator(world, "east").health().moves();

        assertThat(before).isGreaterThan(2);
        assertThat(unevenness(world)).isLessThan(1.25);
        assertThat(traffic.takeWorst()).isLessThan(ofMillis(150));
        assertThat(moves)
                .anyMatch(move -> move.kind() == ListedMove.Kind.VATS
                        && move.from().equals("kernel 0")
                        && move.reason().contains("against a mean of"));
        assertThat(new Operator(world, "east").health().moves()).isEqualTo(moves);
        traffic.finish();
        world.assertTablesEmpty();
    }

    @Test
    void newNodesTakeHalfOfTheVatsAndNoReplicaIsCopied() {
        World world = plan.start();
        Traffic traffic = Traffic.movable(world, 36, vat -> vat % 3);
        long before = work(world).getMax();
        Operator operator = new Operator(world, "east");
        for (String name : List.of("east-3", "east-4", "east-5")) {
            world.startNode(name, "east");
            operator.amend(new MetadataChange.Add(name, "east", Host.addressOf(name)));
        }
        world.run(ofSeconds(60));

        assertThat(world.kernelIds())
                .hasSize(6)
                .allMatch(kernel -> world.kernel(kernel).census().vats() <= 7);
        assertThat(operator.health().moves()).allMatch(move -> move.kind() == ListedMove.Kind.VATS);
        assertThat((double) before / work(world).getMax())
                .as("the clients' sessions stay on the old nodes")
                .isGreaterThan(1.4);
        traffic.finish();
    }

    @Test
    void vatsThatWerePlacedStayAndNoneLeavesItsRegion() {
        World world = plan.regions("east", "west").start();
        Client client = world.client("east");
        Traffic placed = new Traffic(world);
        List<Directory.Entry> pinned = client.await(client.list("", "", 100));
        Traffic free = Traffic.movable(world, 16, _ -> 0);
        world.run(ofSeconds(45));

        assertThat(client.await(client.list("", "", 100))).containsAll(pinned);
        assertThat(client.await(client.list("movable", "", 100)))
                .allMatch(vat -> vat.region().equals("east"))
                .anyMatch(vat -> vat.kernel() != 0);
        placed.finish();
        free.finish();
        assertThat(world.census().failures()).isZero();
    }

    @ParameterizedTest
    @MethodSource("dev.vatline.simulator.placement.BalanceTest#seeds")
    void everyCallRunsOnceAndInOrderWhileVatsAreSpreadAndNodesFail(int seed) {
        World world = plan.seed(seed).nodesPerRegion(4).start();
        Traffic traffic = Traffic.movable(world, 16, _ -> 0);
        world.run(ofSeconds(10));
        world.injectFaults(
                EnumSet.of(Fault.CRASH, Fault.POWER_LOSS, Fault.PAUSE, Fault.RESET, Fault.WEATHER), ofSeconds(5));
        world.run(ofSeconds(40));
        world.heal();
        Client client = world.client("east");
        for (int wait = 0; wait < 30 && !hasSpread(client); wait++) {
            world.run(ofSeconds(5));
        }
        traffic.finish();

        assertThat(hasSpread(client)).isTrue();
        world.assertTablesEmpty();
    }

    private static boolean hasSpread(Client client) {
        return client.await(client.list("", "", 100)).stream().anyMatch(vat -> vat.kernel() != 0);
    }

    private static double unevenness(World world) {
        LongSummaryStatistics work = work(world);
        return work.getMax() / work.getAverage();
    }

    /** Each node's processor time in the next five seconds. */
    private static LongSummaryStatistics work(World world) {
        List<SimulatedNode> nodes = world.nodes();
        long[] before = nodes.stream()
                .mapToLong(node -> node.host().processor().spentNanos())
                .toArray();
        world.run(ofSeconds(5));
        return IntStream.range(0, before.length)
                .mapToLong(node -> nodes.get(node).host().processor().spentNanos() - before[node])
                .summaryStatistics();
    }
}
