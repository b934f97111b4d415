package dev.vatline.simulator.placement;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.metadata.ClusterMetadata;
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
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Leaders and replicas follow the load, on machines with a finite processor. Each kernel takes 12% of a core. */
class BalanceTest {
    private final Plan plan = World.plan()
            .regions("east")
            .nodesPerRegion(4)
            .costs(Costs.TWO_CORES)
            .turnTimes(_ -> ofMillis(3));

    @Test
    void aSteadyClusterStaysPutAndOneWithASlowNodeHasItsUsualTimesWithinFifteenSeconds() {
        World world = plan.start();
        Operator operator = new Operator(world, "east");
        Traffic traffic = new Traffic(world);
        world.run(ofSeconds(40));
        Duration usual = traffic.takeWorst();
        assertThat(operator.status().map().version()).isOne();

        SimulatedNode slow = world.node("east-1");
        slow.host().processor().setShare(0.25);
        world.run(ofSeconds(3));
        Duration slowed = traffic.takeWorst();
        world.run(ofSeconds(12));
        traffic.takeWorst();
        world.run(ofSeconds(15));

        assertThat(slow.drivers()).isEmpty();
        assertThat(slowed).isGreaterThan(usual.plusMillis(15));
        assertThat(traffic.takeWorst()).isLessThan(usual.plusMillis(7));
        assertThat(operator.health().moves().getLast())
                .extracting(ListedMove::kind, ListedMove::subject, ListedMove::from, ListedMove::reason)
                .containsExactly(
                        ListedMove.Kind.LEADER,
                        "kernel 1",
                        "east-1",
                        "its node ran at 25% of the region's usual speed");
        traffic.finish();
    }

    @Test
    void aNewLeaderOfTheMapKeepsTheListOfMovesAndUndoesNone() {
        World world = plan.start();
        Operator operator = new Operator(world, "east");
        Traffic traffic = new Traffic(world);
        world.run(ofSeconds(10));
        SimulatedNode slow = world.node("east-3");
        slow.host().processor().setShare(0.25);
        world.run(ofSeconds(15));
        List<ListedMove> moves = operator.health().moves();

        SimulatedNode keeper = world.nodes()
                .get(operator.health().lead(ClusterMetadata.KEEPERS).node());
        keeper.crash();
        keeper.restart();
        world.run(ofSeconds(20));

        assertThat(moves).isNotEmpty();
        assertThat(operator.health().moves())
                .containsAll(moves)
                .noneMatch(move -> move.to().equals(slow.name()));
        traffic.finish();
    }

    @Test
    void afterGrowthAndADrainNoNodeLeadsTwoKernelsWithWork() {
        World world = plan.nodesPerRegion(3).start();
        Operator operator = new Operator(world, "east");
        Traffic traffic = new Traffic(world);
        for (String name : List.of("east-3", "east-4")) {
            world.startNode(name, "east");
            operator.amend(new MetadataChange.Add(name, "east", Host.addressOf(name)));
        }
        operator.awaitMap(map -> map.kernels().size() == 5);
        operator.amend(new MetadataChange.Drain("east-0"));
        operator.amend(new MetadataChange.Drain("east-1"));
        world.run(ofSeconds(60));

        assertThat(IntStream.range(0, 3).mapToObj(world::leaderOf)).doesNotHaveDuplicates();
        traffic.finish();
    }

    @Test
    void nothingMovesForLoadWhenThatIsTurnedOff() {
        World world = plan.tuning(Tuning.DEFAULT.withBalancing(false)).start();
        Traffic traffic = new Traffic(world);
        world.node("east-1").host().processor().setShare(0.25);
        world.run(ofSeconds(20));

        assertThat(new Operator(world, "east").status().map().version()).isOne();
        traffic.finish();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyCallRunsOnceAndInOrderWhileNodesSlowDownAndFail(int seed) {
        World world = plan.seed(seed).nodesPerRegion(5).start();
        Operator operator = new Operator(world, "east");
        Traffic traffic = new Traffic(world);
        SplittableRandom random = world.random();
        world.injectFaults(
                EnumSet.of(Fault.CRASH, Fault.POWER_LOSS, Fault.PAUSE, Fault.RESET, Fault.PARTITION), ofSeconds(10));
        for (int round = 0; round < 3; round++) {
            Host slow = world.nodes().get(random.nextInt(5)).host();
            slow.processor().setShare(0.25);
            world.run(ofSeconds(40));
            slow.processor().setShare(1);
        }
        world.heal();
        traffic.finish();
        operator.awaitHealthy();

        assertThat(operator.health().moves()).anyMatch(move -> move.reason().contains("speed"));
        world.assertTablesEmpty();
    }

    @Test
    void noReplicaIsCopiedOffALoopThatIsNearlyIdle() {
        World world = plan.nodesPerRegion(8).start();
        Operator operator = new Operator(world, "east");
        Client client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        List<Traffic.Tally> tallies = IntStream.range(0, 3)
                .mapToObj(kernel -> client.await(Traffic.create(client, "tally-" + kernel, kernel)))
                .toList();

        for (long number = 1; number <= 1600; number++) {
            for (Traffic.Tally tally : tallies) {
                client.release(tally.count(number));
            }
            world.run(ofMillis(50));
        }

        assertThat(operator.health().moves())
                .filteredOn(move -> move.kind() == ListedMove.Kind.REPLICA)
                .isEmpty();
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("vatline.seeds", 2));
    }
}
