package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.simulator.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StoppingNodeTest {
    /** It may wait so for minutes, while its posts end. */
    @Test
    void aNodeThatHasHandedOverIsNotHealthy() {
        World world = World.plan().regions("east").start();
        Operator operator = new Operator(world, "east");
        operator.awaitHealthy();

        world.node("east-1").handOver();
        world.run(Duration.ofSeconds(15));

        assertThat(operator.health().problems()).anyMatch(problem -> problem.matches(".* on east-1 .*is stopping"));
    }
}
