package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The map has six replicas wherever the nodes allow it, though the kernels have three. */
class SixKeepersTest {
    private static final Duration A_WHILE = Duration.ofSeconds(20);

    private World world;
    private Operator operator;

    @ParameterizedTest(name = "{0} with {1} nodes each in {2} zones: {3}")
    @CsvSource({
        "east west south, 2, 0, 6",
        "east west south, 1, 0, 3",
        "east west, 4, 0, 3",
        "east, 6, 0, 6",
        "east, 5, 0, 3",
        "east, 6, 3, 6",
        "east, 6, 2, 3"
    })
    void theMapHasSixOnlyIfNoPlaceWouldHaveMoreThanTwo(String regions, int nodes, int zones, int keepers) {
        Plan plan =
                World.plan().regions(regions.split(" ")).nodesPerRegion(nodes).zones(zones);
        start(nodes < 3 ? plan.spreadReplicas() : plan);

        assertThat(operator.status().keepers().replicas()).hasSize(keepers);
        assertThat(operator.health().hasReplicas(3)).isTrue();
    }

    @Test
    void theMapGrowsAtTheRaiseAndThenOutlivesAPowerCutThatKillsTwoOfItsNodes() {
        start(World.plan().clusterVersion(Versions.V5));
        assertThat(operator.status().keepers().replicas()).hasSize(3);

        operator.amend(new MetadataChange.Raise(Versions.V6));
        List<SimulatedNode> dying = awaitKeepers(6).keepers().replicas().stream()
                .limit(2)
                .map(world.nodes()::get)
                .toList();
        world.losePower();
        world.nodes().stream().filter(node -> !dying.contains(node)).forEach(SimulatedNode::restart);

        operator.amend(new MetadataChange.Limit(new Quota("a*", 1 << 30)));
    }

    @Test
    void theMapDoesNotGrowPartOfTheWayWhileANodeIsDown() {
        start(World.plan().nodesPerRegion(1).spreadReplicas());
        world.startNode("south-1", "south").crash();
        for (String region : List.of("south", "east", "west")) {
            if (!region.equals("south")) {
                world.startNode(region + "-1", region);
            }
            operator.amend(new MetadataChange.Add(region + "-1", region, Host.addressOf(region + "-1")));
        }
        world.run(A_WHILE);
        assertThat(operator.status().keepers().replicas()).hasSize(3);

        world.node("south-1").restart();
        awaitKeepers(6);
    }

    @Test
    void aDrainThatLeavesTooFewNodesTakesTheMapBackToThree() {
        start(World.plan().nodesPerRegion(2).spreadReplicas());

        operator.amend(new MetadataChange.Drain("west-0"));

        AdminReply.Reports reports = awaitKeepers(3);
        assertThat(reports.keepers().replicas())
                .extracting(node -> reports.map().node(node).region())
                .containsExactlyInAnyOrder("east", "west", "south");
        operator.awaitMap(map -> map.members().size() == 5);
    }

    private void start(Plan plan) {
        world = plan.start();
        operator = new Operator(world, "east");
        world.run(A_WHILE);
    }

    private AdminReply.Reports awaitKeepers(int count) {
        return operator.await(reports -> reports.keepers().holders().size() == count
                && new Health(reports).problems().isEmpty());
    }
}
