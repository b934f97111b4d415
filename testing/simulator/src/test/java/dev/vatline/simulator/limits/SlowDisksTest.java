package dev.vatline.simulator.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Disks that are slow together cost a call only its syncs. */
@Tag("long")
class SlowDisksTest {
    private static final int CALLS = 12;

    static LongStream seeds() {
        return Depot.seeds(3);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void callsAreAnsweredAndTheLeadersStay(long seed) {
        Depot depot = start(seed);
        long mostMillis = slowDown(depot);
        long terms = terms(depot.world);

        call(depot, Duration.ofMillis(6 * mostMillis));

        assertThat(terms(depot.world)).isEqualTo(terms);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLeaderThatDiesIsReplaced(long seed) {
        Depot depot = start(seed);
        long mostMillis = slowDown(depot);
        call(depot, Duration.ofMillis(6 * mostMillis));
        depot.world.leaderOf(0).crash();

        depot.callEach(Duration.ofMillis(40 * mostMillis));
        call(depot, Duration.ofMillis(15 * mostMillis));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLeaderWhoseDiskHangsAmongThemIsReplaced(long seed) {
        Depot depot = start(seed);
        long mostMillis = slowDown(depot);
        call(depot, Duration.ofMillis(6 * mostMillis));
        depot.world.leaderOf(0).delaySyncs(Duration.ofDays(1));

        depot.callEach(Duration.ofMillis(40 * mostMillis));
        call(depot, Duration.ofMillis(15 * mostMillis));
    }

    private static Depot start(long seed) {
        Depot depot = new Depot(
                seed,
                switch ((int) (seed % 3)) {
                    case 0 -> World.plan().regions("east");
                    case 1 -> World.plan().spreadReplicas().nodesPerRegion(1);
                    default -> World.plan().spreadReplicas().nodesPerRegion(2).replicas(6);
                });
        depot.world.run(Duration.ofSeconds(30));
        return depot;
    }

    /** Returns the longest sync. */
    private static long slowDown(Depot depot) {
        long leastMillis = depot.dice.nextLong(1_000, 4_000);
        long mostMillis = leastMillis + depot.dice.nextLong(2 * leastMillis);
        for (SimulatedNode node : depot.world.nodes()) {
            node.disk().setSyncNanos(leastMillis * 1_000_000, mostMillis * 1_000_000);
        }
        return mostMillis;
    }

    private static void call(Depot depot, Duration patience) {
        for (int call = 0; call < CALLS; call++) {
            depot.callEach(patience);
            depot.world.run(Duration.ofMillis(depot.dice.nextLong(5_000)));
        }
    }

    private static long terms(World world) {
        return world.nodes().stream()
                .flatMap(node -> node.replicas().stream())
                .mapToLong(ReplicaReport::term)
                .sum();
    }
}
