package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.charter.Placement;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PlacementTest {
    @Test
    void aClusterUnderLoadIsSpreadAndThenOutlivesARegion() {
        World world = World.plan().start();
        Operator operator = new Operator(world, "east");
        Traffic traffic = new Traffic(world);

        operator.amend(new Amendment.Place(Placement.SPREAD));
        world.runUntil(() ->
                world.nodes().stream().anyMatch(node -> node.charter().layout().placement() == Placement.SPREAD));
        world.isolate("south");
        world.run(Duration.ofSeconds(5));

        assertThat(operator.health().isServing())
                .as("at the first moment that it is called spread")
                .isTrue();
        world.heal();
        traffic.finish();
    }

    @Test
    void aSpreadClusterUnderLoadReturnsToItsRegions() {
        World world = World.plan().spreadReplicas().start();
        Operator operator = new Operator(world, "east");
        Traffic traffic = new Traffic(world);

        operator.amend(new Amendment.Place(Placement.REGION));
        ClusterMap map = operator.awaitHealthy();

        traffic.finish();
        assertThat(map.kernels())
                .allMatch(seat -> seat.holders().stream()
                        .allMatch(node -> map.node(node).region().equals(seat.region())));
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
                .ask(new AdminRequest.Amend(new Amendment.Place(placement)))
                .toString();
    }
}
