package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.EarlyPacketCounts.Outcome;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.RunAheadTest.Station;
import dev.vatline.simulator.node.RunAheadTest.Stop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In the west, kernel 3 keeps calling kernel 4, which calls the south. Kernel 3's follower in the south is slow. */
class HeadStartTest {
    private static final Duration GAP = Duration.ofMillis(7);
    private static final int CALLS = 200;

    private final World world = World.plan()
            .spreadReplicas()
            .tuning(Tuning.DEFAULT.withRunningAhead(true))
            .start();
    private final Client client = world.clientProcess("client", "east", options -> options.onKernel(2))
            .client();
    private final Station sender = create(3);
    private final Station neighbour = create(4);
    private final Station south = create(7);
    private final SimulatedNode follower = world.nodesIn("south").stream()
            .filter(node -> node.replicas().stream().anyMatch(replica -> replica.group() == 3))
            .findFirst()
            .orElseThrow();

    /** Mean times, in milliseconds, of a call from the sender to the neighbour, and of one from the neighbour to the south. */
    private record Times(double within, double out) {}

    @Test
    void aSlowDiskDelaysItsOwnKernelsHopsAndHardlyItsNeighboursWayOut() {
        Times usual = settledTimes();
        follower.delaySyncs(Duration.ofMillis(16));

        Times slow = settledTimes();

        assertThat(slow.out).isLessThan(usual.out + 10);
        assertThat(slow.within).isBetween(usual.within + 10, usual.within + 70);
    }

    @Test
    void aLeadersDiskThatLagsALittleNeitherStopsItNorDelaysItsNeighboursWayOut() {
        Times usual = settledTimes();
        world.leaderOf(3).delaySyncs(Duration.ofMillis(20));

        Times slow = settledTimes();

        assertThat(slow.out).isLessThan(usual.out + 10);
        assertThat(world.leaderOf(3).replicas())
                .filteredOn(replica -> replica.group() == 3)
                .singleElement()
                .matches(replica -> replica.earlyPackets().orElseThrow().of(Outcome.SLOW_REPLICA) == 0);
    }

    @Test
    void aMachineThatIsShortOfTimeHardlyDelaysTheWayOutOfItsKernelsNeighbours() {
        Times usual = settledTimes();
        follower.stutter(Duration.ofMillis(40));

        assertThat(settledTimes().out).isLessThan(usual.out + 4);
    }

    @Test
    void theHeadStartEndsWhenTheMachineHasTimeAgain() {
        Times usual = settledTimes();
        follower.stutter(Duration.ofMillis(40));
        assertThat(settledTimes().within).isGreaterThan(usual.within + 10);

        follower.resume();
        var _ = settledTimes();

        assertThat(settledTimes().within).isLessThan(usual.within + 1);
    }

    private Times settledTimes() {
        IntStream.range(0, 2).forEach(_ -> times());
        return times();
    }

    private Times times() {
        List<Long> within = new ArrayList<>();
        List<Long> out = new ArrayList<>();
        for (int call = 0; call < CALLS; call++) {
            time(sender, neighbour, within);
            time(neighbour, south, out);
            world.run(GAP);
        }
        world.runUntil(() -> within.size() == CALLS && out.size() == CALLS);
        return new Times(meanMillis(within), meanMillis(out));
    }

    private void time(Station first, Station second, List<Long> nanos) {
        long startNanos = world.nowNanos();
        var _ = client.future(first.visit(List.of(second))).thenRun(() -> nanos.add(world.nowNanos() - startNanos));
    }

    private static double meanMillis(List<Long> nanos) {
        return nanos.stream().mapToLong(Long::longValue).average().orElseThrow() / 1e6;
    }

    private Station create(int kernel) {
        return client.await(client.create(
                "station-" + kernel, Station.class, Blueprint.of(Stop.class).onKernel(kernel)));
    }
}
