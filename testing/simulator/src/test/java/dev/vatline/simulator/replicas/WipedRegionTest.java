package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Founders that have all lost their disks look, to each other, like a new group. */
class WipedRegionTest {
    @ParameterizedTest
    @ValueSource(strings = {"east", "south"})
    void aWipedRegionsKernelsAreNotFoundedAgain(String region) {
        World world = World.plan().start();
        world.run(Duration.ofSeconds(1));
        world.nodes().forEach(SimulatedNode::crash);
        List<SimulatedNode> wiped = world.nodesIn(region);
        wiped.forEach(SimulatedNode::destroy);

        wiped.forEach(SimulatedNode::restart);
        assertNoneServes(world, wiped);
        world.nodes().stream().filter(node -> !node.isUp()).forEach(SimulatedNode::restart);
        assertNoneServes(world, wiped);

        assertThat(kernelsOn(wiped)).hasSize(9).allMatch(each -> each.problem().contains("lost all its disks"));
    }

    private static void assertNoneServes(World world, List<SimulatedNode> nodes) {
        assertThat(world.runUntil(
                        () -> kernelsOn(nodes).stream().anyMatch(ReplicaReport::isServing), Duration.ofSeconds(10)))
                .isFalse();
    }

    private static List<ReplicaReport> kernelsOn(List<SimulatedNode> nodes) {
        return nodes.stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> replica.group() != ClusterMetadata.KEEPERS)
                .toList();
    }
}
