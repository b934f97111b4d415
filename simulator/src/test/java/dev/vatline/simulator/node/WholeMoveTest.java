package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.charter.Amendment;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All of a kernel's replicas are moving when the power fails, and one of their targets gets a new disk. */
class WholeMoveTest {
    private final World world = World.plan().regions("east").nodesPerRegion(9).start();
    private final Operator operator = new Operator(world, "east");
    private final int kernel = 4;
    private SimulatedNode target;

    @BeforeEach
    void loseATarget() {
        operator.awaitHealthy();
        world.run(Duration.ofSeconds(10));
        List<SimulatedNode> holders = world.map().kernel(kernel).replicas().stream()
                .map(world.nodes()::get)
                .toList();
        holders.forEach(node -> node.delaySyncs(Duration.ofMillis(500)));
        holders.forEach(node -> operator.amend(new Amendment.Drain(node.name())));
        world.runUntil(() -> world.map().kernel(kernel).leaving().size() == 3);
        target = world.nodes().get(world.map().kernel(kernel).replicas().getFirst());
        world.run(Duration.ofSeconds(1));
        world.losePower();
        target.destroy();
        world.heal();
        world.run(Duration.ofMinutes(1));
    }

    @Test
    void itServesOnceTheDiskIsAccepted() {
        operator.amend(new Amendment.Accept(target.name()));
        world.run(Duration.ofMinutes(1));

        assertThat(operator.health().lead(kernel)).isNotNull();
    }

    @Test
    @ExpectedToFail(
            value = "a new folder opens no such replica, and the others wait for it",
            withExceptions = AssertionError.class)
    void itServesBeforeThatToo() {
        assertThat(operator.health().lead(kernel)).isNotNull();
    }
}
