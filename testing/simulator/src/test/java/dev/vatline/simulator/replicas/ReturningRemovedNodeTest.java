package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.SimulatedDisk.Image;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A drained node that starts on a folder which leads it to no member is told that it was removed. */
class ReturningRemovedNodeTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);

    private final World world = World.plan().regions("east").start();
    private final Operator operator = new Operator(world, "east");

    @Test
    void anAddedNodeThatHasLostItsDiskLearnsThatItWasRemoved() {
        add("east-3");
        SimulatedNode added = world.node("east-3");
        drain(added);
        added.destroy();

        added.restart();
        world.run(A_WHILE);

        assertThat(added.metadata().map().hasRemoved(added.name())).isTrue();
    }

    @Test
    void foundersOnFoldersFromBeforeEveryMemberLearnThatTheyWereRemoved() {
        world.run(A_WHILE);
        List<SimulatedNode> founders = List.copyOf(world.nodes());
        List<Image> old = founders.stream().map(SimulatedNode::saveDisk).toList();
        List.of("east-3", "east-4", "east-5").forEach(this::add);
        founders.forEach(this::drain);
        founders.forEach(SimulatedNode::losePower);

        for (int i = 0; i < 2; i++) {
            founders.get(i).restoreDisk(old.get(i));
            founders.get(i).restart();
        }
        world.run(A_WHILE);

        assertThat(founders.subList(0, 2))
                .allMatch(node -> node.metadata().map().hasRemoved(node.name()));
    }

    private void add(String name) {
        world.startNode(name, "east");
        operator.amend(new MetadataChange.Add(name, "east", Host.addressOf(name)));
        world.run(A_WHILE);
    }

    private void drain(SimulatedNode node) {
        operator.amend(new MetadataChange.Drain(node.name()));
        world.runUntil(() -> world.nodes().stream()
                .anyMatch(each -> each.isUp() && each.metadata().map().hasRemoved(node.name())));
        world.run(A_WHILE);
    }
}
