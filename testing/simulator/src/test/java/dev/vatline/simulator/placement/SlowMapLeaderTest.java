package dev.vatline.simulator.placement;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import org.junit.jupiter.api.Test;

/** The map's replicas span regions, and no kernel's do. */
class SlowMapLeaderTest {
    private final World world = World.plan().nodesPerRegion(3).start();

    @Test
    void aNeighbourRelievesItThoughThatLeadsNoSpreadKernel() {
        world.run(ofSeconds(15));
        SimulatedNode slow = mapLeader();

        stall(slow);
        world.run(ofSeconds(8));

        assertThat(mapLeader())
                .isNotEqualTo(slow)
                .isIn(world.nodesIn(slow.host().region()));
    }

    private SimulatedNode mapLeader() {
        return world.nodes().stream()
                .filter(node -> node.replicas().stream()
                        .anyMatch(replica -> replica.group() == ClusterMetadata.KEEPERS && replica.isServing()))
                .findFirst()
                .orElseThrow();
    }

    private void stall(SimulatedNode node) {
        node.pause();
        world.after(ofMillis(30), node::resume);
        world.after(ofMillis(50), () -> stall(node));
    }
}
