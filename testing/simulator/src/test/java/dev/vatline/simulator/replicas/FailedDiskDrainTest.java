package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One of three nodes is replaced by a fourth, under load. */
class FailedDiskDrainTest {
    private final World world = World.plan().regions("east").start();
    private final Operator operator = new Operator(world, "east");
    private final Traffic traffic = new Traffic(world);

    @Test
    void aSoundNodeIsDrained() {
        assertIsReplaced();
    }

    @Test
    void aNodeWhoseDiskFailsEveryWriteIsDrained() {
        world.node("east-2").failSyncs(true);

        assertIsReplaced();
    }

    private void assertIsReplaced() {
        world.run(Duration.ofSeconds(6));
        world.startNode("east-3", "east");
        operator.amend(new MetadataChange.Add("east-3", "east", Host.addressOf("east-3")));
        world.run(Duration.ofSeconds(20));

        operator.amend(new MetadataChange.Drain("east-2"));
        world.run(Duration.ofMinutes(2));

        assertThat(operator.status().map().hasRemoved("east-2"))
                .as("drained, with %s", operator.health().problems())
                .isTrue();
        traffic.finish();
    }
}
