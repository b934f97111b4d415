package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What {@code vatline services} asks first. */
class ServiceListTest {
    private final World world =
            World.plan().regions("east").nodesPerRegion(3).replicas(1).start();
    private final Client client = world.clientProcess("operator", "east", options -> options.onKernel(0))
            .client();

    @Test
    void servicesAreListed() {
        assertIsAnswered();
    }

    @Test
    @ExpectedToFail(value = "the list waits for every shard of names", withExceptions = AssertionError.class)
    void soTheyAreWhileAKernelIsDown() {
        world.run(Duration.ofSeconds(15));
        world.leaderOf(2).crash();

        assertIsAnswered();
    }

    private void assertIsAnswered() {
        assertThatCode(() -> client.await(client.frontDesk().services(), Duration.ofSeconds(60)))
                .doesNotThrowAnyException();
    }
}
