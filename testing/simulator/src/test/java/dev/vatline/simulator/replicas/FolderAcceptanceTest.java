package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code vatline nodes accept} says that it is done only of the folder on which a node runs. */
class FolderAcceptanceTest {
    private static final String NAME = "west-1";

    private World world;
    private SimulatedNode node;

    @ParameterizedTest(name = "check-ins every {0} s, and a start after {1} s")
    @CsvSource({"3, 0", "3, 3", "3, 15", "10, 0", "10, 3"})
    void acceptingWaitsForANodeThatIsStarting(int checkInSeconds, int startSeconds) {
        loseADisk(checkInSeconds);
        var reply = world.operator("east").acceptFolder(NAME);
        world.run(Duration.ofSeconds(startSeconds));
        node.restart();

        assertThat(world.await(reply)).isEqualTo(new AdminReply.Done());
        world.run(Duration.ofSeconds(30));
        assertThat(new Operator(world, "east").health().nodesOnNewFolders()).isEmpty();
    }

    @Test
    void acceptingFailsForANodeThatHasJustDied() {
        loseADisk(3);

        assertThat(world.await(world.operator("east").acceptFolder(NAME))).isInstanceOf(AdminReply.Unavailable.class);
    }

    @Test
    void acceptingRefusesAnUnknownName() {
        loseADisk(3);

        assertThat(world.await(world.operator("east").acceptFolder("nobody")))
                .isEqualTo(new AdminReply.Refused("the cluster has no node named nobody"));
    }

    @Test
    void acceptingFailsForANodeThatCannotReachTheMap() {
        assertFailsWithoutTheMap(3);
    }

    @Test
    void acceptingFailsForANodeThatCannotReachTheMapThoughCheckInsAreRare() {
        assertFailsWithoutTheMap(30);
    }

    private void assertFailsWithoutTheMap(int checkInSeconds) {
        loseADisk(checkInSeconds);
        int leader = new Operator(world, "east")
                .health()
                .lead(ClusterMetadata.KEEPERS)
                .node();
        var _ = world.network()
                .partition(
                        List.of(node.host()), List.of(world.nodes().get(leader).host()));
        node.restart();

        assertThat(world.await(world.operator("west").acceptFolder(NAME))).isInstanceOf(AdminReply.Unavailable.class);
    }

    private void loseADisk(int checkInSeconds) {
        Tuning usual = Tuning.DEFAULT.withoutDiversions();
        world = World.plan()
                .tuning(new Tuning(
                        usual.kernel(),
                        checkInSeconds * 1000L,
                        usual.deadAfterMillis(),
                        usual.maxClients(),
                        usual.balances(),
                        usual.peers(),
                        usual.kernels(),
                        usual.otherRegionsConfirmTime(),
                        usual.widensMap()))
                .start();
        world.run(Duration.ofSeconds(4L * checkInSeconds + 1));
        node = world.node(NAME);
        node.destroy();
    }
}
