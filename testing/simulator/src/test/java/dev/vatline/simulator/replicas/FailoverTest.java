package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk;
import dev.vatline.simulator.network.Weather;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
    /** Three crossings between regions. */
    private static final Duration FLOOR = Duration.ofMillis(120);

    private static final int SEEDS = Integer.getInteger("vatline.seeds", 2);

    enum Loss {
        KILLED,
        DESTROYED,
        PAUSED,
        CUT_OFF,
        DEAF,
        DISK_FULL
    }

    @ParameterizedTest
    @EnumSource
    void losingANodeCostsUnderTwoSecondsAndLeadershipReturnsToIt(Loss loss) {
        for (int seed = 0; seed < SEEDS; seed++) {
            World world = World.plan().seed(seed).start();
            Traffic traffic = new Traffic(world);
            world.run(Duration.ofMillis(world.random().nextInt(1000)));
            SimulatedNode victim = world.nodes().get(4 * seed % 9);
            switch (loss) {
                case KILLED -> victim.crash();
                case DESTROYED -> victim.destroy();
                case PAUSED -> victim.pause();
                case DEAF -> world.network().block(world.hosts(), List.of(victim.host()));
                case DISK_FULL -> victim.fillDisk(true);
                case CUT_OFF -> world.network().partition(List.of(victim.host()), world.hosts());
            }
            world.run(Duration.ofSeconds(7));
            world.heal();
            new Operator(world, "east").awaitHealthy();
            traffic.finish();

            Duration worst = traffic.takeWorst();
            assertThat(worst).as("seed %d", seed).isLessThan(FLOOR.plusSeconds(2));
            world.assertTablesEmpty();
        }
    }

    @Test
    void aQuietLinkIsToldOfANewLeader() {
        World world = World.plan().start();
        Client client = world.clientProcess("client", "east", options -> options.onKernel(1))
                .client();
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", 4));
        world.settle();
        world.leaderOf(4).destroy();
        world.run(Duration.ofSeconds(2));
        long startNanos = world.nowNanos();
        client.await(tally.count(1));

        assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void aRollingRestartIsBarelyNoticed() {
        World world = World.plan().kernelsPerNode(2).regions("east", "west").start();
        Traffic traffic = new Traffic(world);
        Operator operator = new Operator(world, "east");
        for (SimulatedNode node : world.nodes()) {
            node.stop();
            world.runUntil(() -> !node.isUp());
            node.restart();
            operator.await(_ -> operator.health().problems().isEmpty());
        }
        traffic.finish();

        Duration worst = traffic.takeWorst();
        assertThat(worst).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void packetLossCausesNoFailover() {
        World world = World.plan().start();
        Traffic traffic = new Traffic(world);
        new Operator(world, "east").awaitHealthy();
        List<Integer> terms = terms(world);
        world.network().setWeather(new Weather(Duration.ZERO, 0.01, 0, 0));
        world.run(Duration.ofSeconds(20));
        traffic.finish();

        assertThat(terms(world)).isEqualTo(terms);
    }

    @Test
    void aRegionThatIsCutOffDelaysOnlyTheCallsThatNeedIt() {
        World world = World.plan().start();
        Traffic traffic = new Traffic(world);
        Client client = world.client("west");
        Traffic.Tally tally = client.await(Traffic.create(client, "bystander", 8));
        long version = new Operator(world, "east").awaitSixKeepers().version();
        var cut = world.isolate("east");
        for (long number = 1; number <= 20; number++) {
            world.run(Duration.ofSeconds(1));
            long startNanos = world.nowNanos();
            client.await(tally.count(number));
            assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(100));
        }
        cut.mend();
        long mendedNanos = world.nowNanos();
        traffic.finish();

        assertThat(Duration.ofNanos(world.nowNanos() - mendedNanos)).isLessThan(Duration.ofSeconds(3));
        assertThat(new Operator(world, "east").awaitHealthy().version()).isEqualTo(version);
    }

    @Test
    void spreadReplicasSurviveTheDestructionOfARegion() {
        World world = World.plan().spreadReplicas().nodesPerRegion(1).start();
        Traffic traffic = new Traffic(world);
        world.nodesIn("east").forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(5));
        traffic.finish();

        assertThat(new Operator(world, "west").health().isServing()).isTrue();
    }

    @Test
    void statusDoesNotSayThatAReplicaWithNoDataHasRestarted() {
        World world = World.plan().regions("east").nodesPerRegion(4).start();
        world.nodes().subList(0, 3).forEach(SimulatedNode::destroy);
        world.node("east-0").restart();
        world.node("east-1").restart();
        world.run(Duration.ofSeconds(1));

        assertThat(new Operator(world, "east").health().problems())
                .anyMatch(problem ->
                        problem.startsWith("kernel 0 on east-1 has no data yet, and waits to hear from east-2"))
                .noneMatch(problem -> problem.contains("restarted"));
    }

    @Test
    void statusNamesAReplicaThatWaitsAtTheGateAndTheOverrideResumesIt() {
        World world = World.plan().regions("east").start();
        Traffic traffic = new Traffic(world);
        Operator operator = new Operator(world, "east");
        assertThat(operator.ask(new AdminRequest.OverrideGate(0))).isInstanceOf(AdminReply.Refused.class);
        world.node("east-0").destroy();
        world.node("east-1").crash();
        world.node("east-1").restart();
        world.run(Duration.ofSeconds(5));

        assertThat(operator.health().isServing()).isFalse();
        assertThat(operator.health().problems())
                .contains("kernel 1 has no leader")
                .anyMatch(
                        problem -> problem.startsWith("kernel 1 on east-1 has restarted, and waits to hear from east-0")
                                && problem.contains("vatline override"));

        for (int group : List.of(0, 1, 2, ClusterMetadata.KEEPERS)) {
            assertThat(operator.ask(new AdminRequest.OverrideGate(group))).isEqualTo(new AdminReply.Done());
        }
        traffic.finish();
        assertThat(operator.health().isServing()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOnlyReplicaThatHasLostHistoryRefusesToServeUntilItsDiskIsBack(boolean isEmpty) {
        World world = World.plan().replicas(1).nodesPerRegion(1).start();
        Client client = world.client("east");
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", 1));
        SimulatedNode node = world.node("west-0");
        world.settle();
        SimulatedDisk.Image old = node.saveDisk();
        client.await(tally.count(1));
        world.settle();
        SimulatedDisk.Image latest = node.saveDisk();
        if (isEmpty) {
            node.destroy();
        } else {
            node.restoreDisk(old);
        }
        node.restart();
        var second = client.future(tally.count(2));
        Operator operator = new Operator(world, "east");

        for (int start = 0; start < 2; start++) {
            world.run(Duration.ofSeconds(5));
            assertThat(second).isNotDone();
            assertThat(operator.health().problems()).anyMatch(problem -> problem.contains("has lost history"));
            node.crash();
            node.restart();
        }
        node.restoreDisk(latest);
        node.restart();
        assertThat(world.await(second)).isEqualTo(2);
    }

    private static List<Integer> terms(World world) {
        return world.nodes().stream()
                .flatMap(node -> node.replicas().stream())
                .map(ReplicaReport::term)
                .toList();
    }
}
