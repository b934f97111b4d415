package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node dies just as the cluster comes to depend on it. No override is needed. */
class UnfinishedChangesTest {
    private final World world = World.plan().regions("east").kernelsPerNode(2).start();
    private final Operator operator = new Operator(world, "east");

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 200})
    void aMoveToANodeThatDiesIsCalledOff(int millisIntoTheMove) {
        Traffic traffic = new Traffic(world);
        SimulatedNode guest = add();
        world.runUntil(() ->
                world.map().kernels().stream().anyMatch(seat -> !seat.leaving().isEmpty()));
        world.run(Duration.ofMillis(millisIntoTheMove));
        guest.crash();
        world.run(Duration.ofSeconds(12));
        operator.amend(new MetadataChange.Drain("guest"));

        assertThat(operator.awaitHealthy().hasRemoved("guest")).isTrue();
        traffic.finish();
    }

    @Test
    void aKernelThatIsGivenADeadFounderStartsWithoutIt() {
        world.node("east-1").crash();
        add();
        world.runUntil(() -> world.map().kernels().size() == 8);
        assertThat(world.map().kernels().subList(6, 8))
                .anyMatch(seat -> seat.replicas().contains(1));
        world.run(Duration.ofSeconds(10));

        assertThat(operator.health().isServing()).isTrue();
        world.node("east-1").restart();
        operator.awaitHealthy();
    }

    private SimulatedNode add() {
        SimulatedNode guest = world.startNode("guest", "east");
        operator.amend(new MetadataChange.Add("guest", "east", Host.addressOf("guest")));
        return guest;
    }
}
