package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node in the east calls each of 24 others, twelve in each of two regions. */
class RegionSilenceTest {
    private final World world = World.plan().nodesPerRegion(12).replicas(1).start();
    private final Client client = world.clientProcess("client", "east", options -> options.onKernel(5))
            .client();
    private final Host caller = world.leaderOf(5).host();
    private final List<Traffic.Tally> tallies = IntStream.range(12, 36)
            .mapToObj(kernel -> client.await(Traffic.create(client, "tally-" + kernel, kernel)))
            .toList();
    private long number;

    @Test
    void mostConnectionsOutliveACutAndNeedNoHandshakeAtItsEnd() {
        callFor(3);
        Cut cut = world.isolate("east");
        callFor(20);
        long dials = caller.dials();
        callFor(4);
        assertThat(caller.dials() - dials).as("connections being made again").isBetween(1L, 12L);

        cut.mend();

        long healedNanos = world.nowNanos();
        number++;
        tallies.stream()
                .map(tally -> tally.count(number))
                .toList()
                .forEach(count -> assertThat(client.await(count)).isEqualTo(number));
        assertThat(Duration.ofNanos(world.nowNanos() - healedNanos)).isLessThan(Duration.ofSeconds(5));
    }

    @Test
    void theSilentConnectionsToARegionThatAnswersAreAllReplaced() {
        callFor(3);
        List<Host> gone =
                world.nodesIn("west").stream().skip(1).map(SimulatedNode::host).toList();
        long dials = caller.dials();

        world.network().partition(List.of(caller), gone);
        callFor(8);

        assertThat(caller.dials() - dials).isGreaterThanOrEqualTo(gone.size());
    }

    private void callFor(int seconds) {
        for (int half = 0; half < 2 * seconds; half++) {
            number++;
            tallies.forEach(tally -> client.release(tally.count(number)));
            world.run(Duration.ofMillis(500));
        }
    }
}
