package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LongWaitsTest {
    private final Crowd crowd = new Crowd(1);
    private final Operator operator = new Operator(crowd.world, "east");

    @Test
    void statusNamesAKernelWhoseLinkMovesButIsSecondsBehind() {
        crowd.offer(20, Duration.ofMillis(500));
        crowd.world.run(Duration.ofSeconds(7));

        assertThat(crowd.world.kernel(0).stalledPeers(1_000)).isEmpty();
        assertThat(operator.health().problems())
                .anyMatch(line -> line.matches("calls wait long between kernels: [5-7] s for kernel 1\\. .*"));
        crowd.world.run(Duration.ofSeconds(5));
        assertThat(operator.health().problems()).isEmpty();
    }

    @Test
    void statusSaysNothingOfALinkThatIsAlwaysBusyButKeepsUp() {
        crowd.offer(0.8, Duration.ofSeconds(10));
        crowd.world.run(Duration.ofSeconds(8));

        assertThat(operator.health().problems()).isEmpty();
        assertThat(crowd.world.kernel(0).workload(1).longestWait().orElseThrow().millis())
                .isLessThan(1_000);
    }
}
