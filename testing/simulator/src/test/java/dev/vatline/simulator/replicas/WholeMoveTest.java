package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All of a kernel's replicas are moving when the power fails, and some of their targets get new disks. */
class WholeMoveTest {
    private final World world = World.plan().regions("east").nodesPerRegion(9).start();
    private final Operator operator = new Operator(world, "east");
    private final int kernel = 4;

    @Test
    void theMoveEndsWithNoCommandIfOneTargetHasANewDisk() {
        List<SimulatedNode> targets = replaceDisksOfTargets(1);

        assertThat(operator.health().lead(kernel)).isNotNull();
        assertThat(world.map().kernel(kernel).leaving()).isEmpty();
        assertThat(operator.health().nodesOnNewFolders())
                .containsExactly(targets.getFirst().name());
        assertThat(world.map().kernel(kernel).replicas())
                .hasSize(3)
                .allMatch(node -> world.map().node(node).standing() == Standing.ACTIVE
                        && hasOpenedIt(world.nodes().get(node)));
    }

    /** The old nodes stay away, so the move can neither end nor be called off. */
    @Test
    void theOnlyTargetWithANewDiskOpensTheKernelWhileAllItsReplicasAreMoving() {
        SimulatedNode target = beginMove(1).getFirst();
        ReplicaSet move = world.map().kernel(kernel);
        move.leaving().forEach(node -> world.nodes().get(node).crash());

        target.destroy();
        target.restart();
        world.run(Duration.ofSeconds(10));

        assertThat(operator.health().nodesOnNewFolders()).containsExactly(target.name());
        assertThat(world.map().kernel(kernel)).isEqualTo(move);
        assertThat(hasOpenedIt(target)).isTrue();
    }

    @Test
    void neitherOfTwoTargetsWithNewDisksOpensTheKernelWhileItsOldNodesAreAway() {
        List<SimulatedNode> targets = replaceDisksOfTargets(2);

        assertThat(targets).noneMatch(this::hasOpenedIt);
    }

    private boolean hasOpenedIt(SimulatedNode node) {
        return node.replicas().stream().anyMatch(replica -> replica.group() == kernel);
    }

    private List<SimulatedNode> replaceDisksOfTargets(int count) {
        List<SimulatedNode> targets = beginMove(count);
        world.losePower();
        targets.forEach(SimulatedNode::destroy);
        world.heal();
        world.run(Duration.ofMinutes(1));
        return targets;
    }

    /** Returns the first {@code count} of its targets. */
    private List<SimulatedNode> beginMove(int count) {
        operator.awaitHealthy();
        world.run(Duration.ofSeconds(10));
        List<SimulatedNode> holders = world.map().kernel(kernel).replicas().stream()
                .map(world.nodes()::get)
                .toList();
        holders.forEach(node -> node.delaySyncs(Duration.ofMillis(500)));
        holders.forEach(node -> operator.amend(new MetadataChange.Drain(node.name())));
        world.runUntil(() -> world.map().kernel(kernel).leaving().size() == 3);
        List<SimulatedNode> targets = world.map().kernel(kernel).replicas().stream()
                .limit(count)
                .map(world.nodes()::get)
                .toList();
        world.run(Duration.ofSeconds(1));
        return targets;
    }
}
