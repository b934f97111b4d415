package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.Health;
import dev.vatline.node.charter.Amendment;
import dev.vatline.runtime.Grant;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two of the map's replicas are in the east, and the third is on west-0. The two must be able to go on without it. */
class MapInTwoRegionsTest {
    private final World world = World.plan().regions("east", "west").start();
    private final Operator operator = new Operator(world, "east");

    @BeforeEach
    void start() {
        operator.awaitHealthy();
        assertThat(operator.status().keepers().replicas()).containsExactlyInAnyOrder(0, 1, 3);
    }

    @Test
    void theMapGoesOnWithoutItsOnlyReplicaInOneRegionAndRebuildsIt() {
        world.node("west-0").destroy();

        operator.amend(new Amendment.Issue(new Token("new", Tokens.digest("a secret"), Grant.everything("new"))));

        operator.await(reports -> !reports.keepers().holders().contains(3));
    }

    @Test
    void thatRegionCanBeAbandoned() {
        world.nodesIn("west").forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(15));

        operator.amend(new Amendment.Abandon(List.of(3, 4, 5), "west"));

        operator.await(reports -> reports.keepers().holders().stream().allMatch(node -> node < 3));
    }

    @Test
    @ExpectedToFail("the replica that was cut off lost its vote, and gets it back only from both of the others")
    void aNodeThatIsLostDuringACutLeavesTheMapWithALeaderAfterIt() {
        var cut = world.isolate("west");
        world.run(Duration.ofSeconds(8));
        world.node("east-1").destroy();
        world.run(Duration.ofSeconds(2));
        cut.mend();
        world.run(Duration.ofSeconds(30));

        assertThat(new Health(operator.status()).problems()).doesNotContain("the map has no leader");
    }
}
