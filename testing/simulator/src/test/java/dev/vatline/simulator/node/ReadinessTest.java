package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.Tuning;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.backup.Backups;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node says that it is ready only if it takes calls. */
class ReadinessTest {
    private static final Duration A_WHILE = Duration.ofSeconds(15);

    private World world;

    @Test
    void aNodeWithOneReplicaIsReadyUntilItHasBeenCutOffForAMinute() {
        world = World.plan().regions("east").replicas(1).start();
        Cut cut = cutOff("east-2");
        world.run(A_WHILE);
        assertThat(isReady("east-2")).as("while it serves its own kernel").isTrue();

        world.run(Duration.ofMinutes(1));
        assertThat(isReady("east-2")).isFalse();

        cut.mend();
        world.run(A_WHILE);
        assertThat(isReady("east-2")).isTrue();
    }

    @Test
    void aNodeWithNoReplicaIsReadyOnlyWhileItHearsAnother() {
        world = World.plan().regions("east").start();
        world.startNode("west-0", "west");
        new Operator(world, "east").amend(new MetadataChange.Add("west-0", "west", Host.addressOf("west-0")));
        world.run(A_WHILE);
        assertThat(world.map().kernels()).noneMatch(seat -> seat.holders().contains(3));
        assertThat(isReady("west-0")).isTrue();

        cutOff("west-0");
        world.run(A_WHILE);
        assertThat(isReady("west-0")).isFalse();
    }

    @Test
    void aNodeThatHearsItsLeadersAndIsNotHeardIsNotReady() {
        world = World.plan()
                .regions("east", "west", "south")
                .nodesPerRegion(1)
                .spreadReplicas()
                .start();
        world.run(A_WHILE);
        assertThat(isReady("west-0")).isTrue();

        List<Host> others =
                List.of(world.node("east-0").host(), world.node("south-0").host());
        Cut cut = world.network().block(List.of(world.node("west-0").host()), others);
        world.run(A_WHILE);
        assertThat(isReady("west-0")).isFalse();
        assertThat(isReady("east-0")).isTrue();
        world.run(Duration.ofMinutes(1));
        assertThat(isReady("west-0")).isFalse();

        cut.mend();
        world.run(A_WHILE);
        assertThat(isReady("west-0")).isTrue();
    }

    @Test
    void aRestoredNodeIsReadyOnlyOnceItHasAToken(@TempDir Path folder) {
        world = World.plan().regions("east").start();
        world = World.plan()
                .regions("east")
                .restoring(Backups.take(world, folder))
                .start();
        world.nodes().forEach(SimulatedNode::destroy);
        world.nodes().forEach(SimulatedNode::restoreBackup);
        world.heal();
        world.run(A_WHILE);
        assertThat(world.node("east-0").drivers())
                .as("the kernels that it runs")
                .isNotEmpty();
        assertThat(isReady("east-0")).isFalse();

        world.await(world.init("first"));
        world.run(A_WHILE);
        assertThat(isReady("east-0")).isTrue();
    }

    @Test
    void aNodeWithAllItsClientsIsReadyOnceOneLeaves() {
        Tuning usual = Tuning.DEFAULT;
        var oneClient = new Tuning(usual.kernel(), usual.checkInMillis(), usual.deadAfterMillis(), 0, false, 1);
        world = World.plan()
                .regions("east")
                .nodesPerRegion(1)
                .replicas(1)
                .tuning(oneClient)
                .start();
        try (var client = world.client("east")) {
            client.await(client.frontDesk().nowMillis());
            assertThat(isReady("east-0")).isFalse();
        }

        world.run(A_WHILE);
        assertThat(isReady("east-0")).isTrue();
    }

    private boolean isReady(String node) {
        return world.await(world.node(node).isReady());
    }

    private Cut cutOff(String name) {
        List<Host> others = world.nodes().stream()
                .filter(node -> !node.name().equals(name))
                .map(SimulatedNode::host)
                .toList();
        return world.network().partition(List.of(world.node(name).host()), others);
    }
}
