package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.simulator.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What keeps a busy node's commits and packets few. */
class PacketCountTest {
    private static final int EAST = 0;
    private static final int OTHER_EAST = 1;
    private static final int WEST = 3;

    private final World world = World.plan().regions("east", "west").start();
    private final Client client = world.clientProcess("client", "east", options -> options.onKernel(EAST))
            .client();
    private final Operator operator = new Operator(world, "east");

    @Test
    void aBusyKernelThatAnswersAnotherRegionCommitsOnACadence() {
        assertThat(commitsForCalls(WEST, 8_000)).isBetween(200L, 350L);
    }

    @Test
    void aBusyKernelThatAnswersItsOwnRegionDoesNotWait() {
        assertThat(commitsForCalls(OTHER_EAST, 8_000)).isGreaterThan(700);
    }

    @Test
    void aLightlyLoadedKernelWaitsOnlyWithPacketsThatHaveFarToGo() {
        assertThat(commitsForCalls(WEST, 800)).isBetween(150L, 220L);
        assertThat(commitsForCalls(OTHER_EAST, 800)).isGreaterThan(500);
    }

    @Test
    void aQuietKernelCommitsEachCallAtOnce() {
        assertThat(commitsForCalls(WEST, 300)).isGreaterThan(280);
    }

    @Test
    void aBusyLinkSendsFewCopiesUnlessPacketsAreLost() {
        int[] copies = {0};
        world.network().tap((from, _, packet) -> {
            boolean isCopy = PeerMessage.isDatagram(packet)
                    && PeerMessage.decode(packet) instanceof PeerMessage.LinkPacket link
                    && link.isCopy();
            copies[0] += isCopy && from.name().equals("east-0") ? 1 : 0;
        });
        long startNanos = world.nowNanos();
        commitsForCalls(WEST, 500);

        long seconds = Duration.ofNanos(world.nowNanos() - startNanos).toSeconds() + 1;
        assertThat((long) copies[0]).isBetween(50L, 50 * (seconds + 1));
    }

    /** The commits of a kernel in the second second of steady calls to it. */
    private long commitsForCalls(int kernel, int callsPerSecond) {
        Traffic.Tally tally = client.await(Traffic.create(client, "tally" + kernel, kernel));
        long number = 0;
        long before = 0;
        Promise<Long> last = tally.count(++number);
        for (int second = 0; second < 2; second++) {
            before = commits(kernel);
            for (int call = 0; call < callsPerSecond; call++) {
                last = tally.count(++number);
                world.run(Duration.ofSeconds(1).dividedBy(callsPerSecond));
            }
        }
        assertThat(client.await(last)).isEqualTo(number);
        return commits(kernel) - before;
    }

    private long commits(int kernel) {
        return operator.health().lead(kernel).report().commits();
    }
}
