package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A spread kernel's follower in the south is cut from the neighbour to which it releases that kernel's packets. */
class CutFollowerTest {
    private static final int WEST_KERNEL = 3;
    private static final int SOUTH_KERNEL = 7;
    private static final long MOST_MILLIS = 3_000;

    @Test
    void aFollowerThatIsCutFromItsNeighbourIsGoneAround() {
        assertThat(millisOfACallAfterACut(World.plan().mapOfThree(), Duration.ZERO))
                .isLessThan(MOST_MILLIS);
    }

    @Test
    @ExpectedToFail(value = "At some moments the call takes 3,260 ms", withExceptions = AssertionError.class)
    void aFollowerIsGoneAroundAsQuicklyAtAnyMomentAndWithSixKeepers() {
        IntStream.range(0, 8)
                .forEach(moment -> assertThat(millisOfACallAfterACut(World.plan(), Duration.ofMillis(130L * moment)))
                        .isLessThan(MOST_MILLIS));
    }

    private static long millisOfACallAfterACut(Plan plan, Duration untilTheCut) {
        World world = plan.spreadReplicas().start();
        Client client = world.clientProcess("client", "east", options -> options.onKernel(0))
                .client();
        Tally west = client.await(Traffic.create(client, "west", WEST_KERNEL));
        Tally south = client.await(Traffic.create(client, "south", SOUTH_KERNEL));
        assertThat(client.await(west.pass(south, 1))).isEqualTo(1);
        if (untilTheCut.isPositive()) {
            world.run(untilTheCut);
        }
        Host follower = world.nodesIn("south").stream()
                .filter(node -> node.replicas().stream().anyMatch(replica -> replica.group() == WEST_KERNEL))
                .findFirst()
                .orElseThrow()
                .host();
        Host destination = world.leaderOf(SOUTH_KERNEL).host();
        assertThat(follower).isNotEqualTo(destination);
        world.network().partition(List.of(follower), List.of(destination));

        long startNanos = world.nowNanos();
        assertThat(client.await(west.pass(south, 2))).isEqualTo(2);
        return (world.nowNanos() - startNanos) / 1_000_000;
    }
}
