package dev.vatline.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.simulator.node.Operator;
import dev.vatline.values.directory.Move;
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
        assertThat(operator.health().waitingWork())
                .anyMatch(line -> line.matches("calls wait long between kernels: [5-7] s for kernel 1\\. .*"));
        crowd.world.run(Duration.ofSeconds(5));
        assertThat(operator.health().waitingWork()).isEmpty();
        assertThat(operator.health().problems()).isEmpty();
    }

    /** So few calls from each leave all the payers in the link's shared queue. */
    @Test
    void aForcedMovePassesTheBacklog() {
        crowd.offer(40, Duration.ofMillis(35));
        crowd.world.run(Duration.ofMillis(100));
        long startNanos = crowd.world.nowNanos();

        Client client = crowd.works.client;
        client.await(client.frontDesk().move(Move.to("account/7", 2, Move.Authority.FORCED)));

        assertThat(Duration.ofNanos(crowd.world.nowNanos() - startNanos)).isLessThan(Duration.ofMillis(300));
    }

    @Test
    void statusSaysNothingOfALinkThatIsAlwaysBusyButKeepsUp() {
        crowd.offer(0.8, Duration.ofSeconds(10));
        crowd.world.run(Duration.ofSeconds(8));

        assertThat(operator.health().waitingWork()).isEmpty();
        assertThat(operator.health().problems()).isEmpty();
        assertThat(crowd.world.kernel(0).workload(1).longestWait().orElseThrow().millis())
                .isLessThan(1_000);
    }
}
