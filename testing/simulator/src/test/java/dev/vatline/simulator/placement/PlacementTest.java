package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.log.ReplicaStatus;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
    @Test
    void aClusterUnderLoadIsSpreadAndThenOutlivesARegion() {
        World world = World.plan().start();
        Operator operator = new Operator(world, "east");
        Traffic traffic = new Traffic(world);

        operator.amend(new MetadataChange.Place(Placement.SPREAD));
        world.runUntil(() ->
                world.nodes().stream().anyMatch(node -> node.metadata().layout().placement() == Placement.SPREAD));
        world.isolate("south");
        world.run(Duration.ofSeconds(5));

        assertThat(operator.health().isServing())
                .as("at the first moment that it is called spread")
                .isTrue();
        world.heal();
        traffic.finish();
    }

    @ParameterizedTest(name = "a whole region: {0}")
    @ValueSource(booleans = {false, true})
    void aKernelThatIsHalfSpreadGoesOnWithoutItsOneVoterAbroad(boolean isRegionLost) {
        World world = World.plan().start();
        Operator operator = new Operator(world, "east");
        Client client = world.clientProcess("teller", "east", options -> options.onKernel(0))
                .client();
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", 0));
        operator.amend(new MetadataChange.Place(Placement.SPREAD));
        world.runUntil(() -> !votersAbroad(world).isEmpty());
        SimulatedNode abroad = votersAbroad(world).getFirst();
        world.nodesIn(abroad.host().region()).stream()
                .filter(node -> isRegionLost || node == abroad)
                .forEach(SimulatedNode::losePower);

        assertThat(world.runUntil(tally.count(1)::succeeded, Duration.ofSeconds(5)))
                .isTrue();

        world.heal();
        ClusterMap map = operator.awaitHealthy();
        assertThat(map.kernels()).allMatch(seat -> Placement.SPREAD.fits(seat, map.nodes()));
    }

    /** Of kernel 0. */
    private static List<SimulatedNode> votersAbroad(World world) {
        return world.nodes().stream()
                .filter(node -> !node.host().region().equals("east"))
                .filter(node -> node.replicas().stream()
                        .anyMatch(replica -> replica.group() == 0 && replica.role() == ReplicaStatus.Role.FOLLOWER))
                .toList();
    }

    @Test
    void aSpreadClusterUnderLoadReturnsToItsRegions() {
        World world = World.plan().spreadReplicas().start();
        Operator operator = new Operator(world, "east");
        Traffic traffic = new Traffic(world);

        operator.amend(new MetadataChange.Place(Placement.REGION));
        ClusterMap map = operator.awaitHealthy();

        traffic.finish();
        assertThat(map.kernels())
                .allMatch(seat -> seat.holders().stream()
                        .allMatch(node -> map.node(node).region().equals(seat.region())));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSpreadClusterCanLeaveOneOfFourRegions(boolean isDead) {
        World world = World.plan().spreadReplicas().nodesPerRegion(1).start();
        Operator operator = new Operator(world, "east");
        Client client = world.clientProcess("teller", "east", options -> options.onKernel(0))
                .client();
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", 2));
        assertThat(client.await(tally.count(1))).isOne();
        AdminRequest drain = new AdminRequest.Amend(new MetadataChange.Drain("south-0"));
        assertThat(operator.ask(drain)).as("with three regions").isInstanceOf(AdminReply.Refused.class);
        world.startNode("north-0", "north");
        operator.amend(new MetadataChange.Add("north-0", "north", Host.addressOf("north-0")));
        operator.awaitMap(map -> map.kernels().size() == 4);
        operator.awaitHealthy();
        assertThat(operator.ask(drain)).as("with a kernel of its own").isInstanceOf(AdminReply.Refused.class);
        operator.amend(new MetadataChange.Retire(List.of(2), "north"));
        operator.awaitMap(map -> map.isRetired(2));
        if (isDead) {
            world.node("south-0").destroy();
            world.run(Duration.ofSeconds(15));
        }

        assertThat(operator.ask(drain)).isEqualTo(new AdminReply.Done());

        ClusterMap map = operator.awaitHealthy();
        assertThat(map.hasRemoved("south-0")).isTrue();
        assertThat(map.liveKernels()).allMatch(seat -> Placement.SPREAD.fits(seat, map.nodes()));
        assertThat(client.await(tally.count(2))).isEqualTo(2);
    }

    /** The region is lost before the change is asked for, or while its first moves are under way. */
    @ParameterizedTest
    @ValueSource(ints = {-10_000, 0, 600, 1200})
    void aSpreadClusterThatHasLostARegionIsGatheredInTheOthers(int lostAfterMillis) {
        World world = World.plan().spreadReplicas().start();
        Operator operator = new Operator(world, "east");
        Client client = world.clientProcess("teller", "east", options -> options.onKernel(0))
                .client();
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", 6));
        assertThat(client.await(tally.count(1))).isOne();
        operator.amend(new MetadataChange.Retire(List.of(6, 7, 8), "east"));
        operator.awaitMap(map -> map.regions().size() == 2);
        Runnable lose = () -> world.nodesIn("south").forEach(SimulatedNode::destroy);
        if (lostAfterMillis < 0) {
            lose.run();
            world.run(Duration.ofMillis(-lostAfterMillis));
        } else {
            world.after(Duration.ofMillis(lostAfterMillis), lose);
        }

        operator.amend(new MetadataChange.Place(Placement.REGION));
        operator.awaitMap(map -> map.liveKernels().stream()
                .allMatch(seat -> seat.holders().stream()
                        .allMatch(node -> map.node(node).region().equals(seat.region()))));
        world.run(Duration.ofSeconds(10));
        world.nodesIn("south").forEach(node -> operator.amend(new MetadataChange.Drain(node.name())));

        assertThat(operator.awaitHealthy().named("south-0")).isNull();
        assertThat(client.await(tally.count(2))).isEqualTo(2);
    }

    @Test
    void aPlacementThatTheNodesCannotHoldIsRefused() {
        assertThat(refusal(World.plan().regions("east", "west").start(), Placement.SPREAD))
                .contains("need running nodes in 3 regions");
        assertThat(refusal(World.plan().nodesPerRegion(1).spreadReplicas().start(), Placement.REGION))
                .contains("east has 1");
        assertThat(refusal(World.plan().replicas(1).start(), Placement.SPREAD)).contains("nothing to place");
    }

    private static String refusal(World world, Placement placement) {
        return new Operator(world, "east")
                .ask(new AdminRequest.Amend(new MetadataChange.Place(placement)))
                .toString();
    }
}
