package dev.vatline.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeadsAfterPowerLossTest {
    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "1, 6", "2, 6"})
    void theNodeThatTheMapClearsFirstIsNotGivenOtherNodesKernels(long seed, int replicas) {
        World world =
                World.plan().seed(seed).spreadReplicas().replicas(replicas).start();
        world.run(Duration.ofSeconds(10));

        world.losePower();
        world.run(Duration.ofSeconds(3));
        world.nodes().forEach(SimulatedNode::restart);

        for (int glance = 0; glance < 50; glance++) {
            world.run(Duration.ofMillis(100));
            assertThat(world.nodes())
                    .allSatisfy(node -> assertThat(node.drivers()).hasSizeLessThan(2));
        }
        assertThat(world.nodes()).allSatisfy(node -> assertThat(node.drivers()).hasSize(1));
    }
}
