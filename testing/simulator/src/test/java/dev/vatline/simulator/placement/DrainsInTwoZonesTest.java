package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group is moved off two nodes at once, and one of its two copies ends long before the other. */
@Tag("long")
class DrainsInTwoZonesTest {
    private static final int MAP = ClusterMetadata.KEEPERS;

    @ParameterizedTest
    @CsvSource({"3, 0, a, b", "3, 0, b, a", "6, 0, a, b", "6, 0, b, a", "3, " + MAP + ", a, b", "3, " + MAP + ", b, a"})
    void theGroupOutlivesTheZoneOfTheQuickerCopy(int replicas, int group, String quick, String slow) {
        World world = World.plan()
                .regions("east")
                .nodesPerRegion(replicas + 2)
                .zones(3)
                .replicas(replicas)
                .start();
        Operator operator = new Operator(world, "east");
        ClusterMap map = operator.awaitHealthy();
        List<String> holders = world.node("east-2").metadata().seat(group).replicas().stream()
                .map(node -> map.node(node).name())
                .toList();
        SimulatedNode late = world.nodesIn("east", slow).stream()
                .filter(node -> !holders.contains(node.name()))
                .findFirst()
                .orElseThrow();
        late.delaySyncs(Duration.ofSeconds(20));

        for (String zone : List.of(slow, quick)) {
            operator.amend(new MetadataChange.Drain(world.nodesIn("east", zone).stream()
                    .map(SimulatedNode::name)
                    .filter(holders::contains)
                    .findFirst()
                    .orElseThrow()));
            world.run(Duration.ofSeconds(3));
        }
        world.run(Duration.ofSeconds(3));
        world.nodesIn("east", quick).forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(10));

        assertThat(world.nodes().stream().flatMap(node -> node.replicas().stream()))
                .filteredOn(ReplicaReport::isServing)
                .anyMatch(replica -> replica.group() == group);
    }
}
