package dev.vatline.simulator.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Copies of kernels cross narrow links about once, at about the links' speed, and calls go on meanwhile. */
@Tag("long")
class NarrowLinksTest {
    private static final int KERNEL_BYTES = 6 << 20;
    private static final Duration LONGEST_CALL = Duration.ofSeconds(2);

    private Depot depot;
    private World world;
    private long carriedBytes;

    static LongStream seeds() {
        return Depot.seeds(3);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anEmptyNodeRefillsFromLogs(long seed) {
        SimulatedNode node = emptyANode(seed, LogTuning.DEFAULT);
        long bytesPerSecond = narrow(List.of(node));
        node.restart();

        awaitCopies(6L * KERNEL_BYTES, 1, bytesPerSecond);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anEmptyNodeRefillsFromSnapshots(long seed) {
        SimulatedNode node = emptyANode(seed, Depot.TUNING);
        long bytesPerSecond = narrow(List.of(node));
        node.restart();

        awaitCopies(6L * KERNEL_BYTES, 1, bytesPerSecond);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRefillGoesOnFromWhereItWasWhenItsConnectionsAreReset(long seed) {
        SimulatedNode node = emptyANode(seed, Depot.TUNING);
        long bytesPerSecond = narrow(List.of(node));
        node.restart();
        world.after(
                Duration.ofMillis(depot.dice.nextInt(3_000, 12_000)),
                () -> world.nodes().forEach(other -> world.network().reset(node.host(), other.host())));

        awaitCopies(6L * KERNEL_BYTES, 1, bytesPerSecond);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aClusterGrowsToSixReplicasFromLogs(long seed) {
        grow(seed, LogTuning.DEFAULT);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aClusterGrowsToSixReplicasFromSnapshots(long seed) {
        grow(seed, Depot.TUNING);
    }

    private void grow(long seed, LogTuning tuning) {
        start(new Depot(seed, World.plan().spreadReplicas().nodesPerRegion(2), tuning));
        long bytesPerSecond = narrow(world.nodes());
        new Operator(world, "east").amend(new MetadataChange.Replicate(6, Optional.empty()));

        awaitCopies(2L * KERNEL_BYTES, 6, bytesPerSecond);
    }

    private SimulatedNode emptyANode(long seed, LogTuning tuning) {
        start(new Depot(seed, World.plan().spreadReplicas().nodesPerRegion(1).kernelsPerNode(2), tuning));
        SimulatedNode node = world.node("south-0");
        node.destroy();
        world.run(Duration.ofSeconds(5));
        depot.callEach(Duration.ofSeconds(30));
        return node;
    }

    private void start(Depot started) {
        depot = started;
        world = depot.world;
        depot.stock(KERNEL_BYTES, Duration.ofSeconds(10));
        world.run(Duration.ofSeconds(5));
    }

    /** Limits what each of these nodes gets from other regions, and returns that limit. */
    private long narrow(List<SimulatedNode> nodes) {
        long bytesPerSecond = 500_000L << depot.dice.nextInt(3);
        long hiddenBytes = 128_000L << depot.dice.nextInt(6);
        List<Host> all = world.nodes().stream().map(SimulatedNode::host).toList();
        List<Host> narrowed = nodes.stream().map(SimulatedNode::host).toList();
        for (Host to : narrowed) {
            List<Host> far = all.stream()
                    .filter(from -> !from.region().equals(to.region()))
                    .toList();
            var _ = world.network().narrow(far, to, bytesPerSecond, hiddenBytes);
        }
        world.network().tap((from, to, packet) -> {
            if (narrowed.contains(to) && !from.region().equals(to.region())) {
                carriedBytes += packet.length;
            }
        });
        return bytesPerSecond;
    }

    private void awaitCopies(long bytesPerNode, int nodes, long bytesPerSecond) {
        Operator operator = new Operator(world, "east");
        long beganNanos = world.nowNanos();
        depot.takeLongestCall();
        do {
            long seconds = (world.nowNanos() - beganNanos) / 1_000_000_000;
            assertThat(seconds).as("seconds so far").isLessThan(30 + 2 * bytesPerNode / bytesPerSecond);
            for (int round = 0; round < 10; round++) {
                depot.callEach(Duration.ofSeconds(60));
                world.run(Duration.ofMillis(300));
            }
        } while (!operator.health().problems().isEmpty());
        Duration longest = depot.takeLongestCall();
        assertThat(carriedBytes).isBetween(nodes * bytesPerNode * 9 / 10, nodes * bytesPerNode * 3 / 2);
        assertThat(longest).isLessThan(LONGEST_CALL);
    }
}
