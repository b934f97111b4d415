package dev.vatline.simulator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Layout;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster has as many kernels as its machines can run. */
class KernelsForCoresTest {
    @Test
    void aNodeHasRoomByItsCoresAndItsHeap() {
        assertThat(Layout.kernelsFor(1, 64 << 20, 3, false)).isEqualTo(1);
        assertThat(Layout.kernelsFor(2, 4L << 30, 3, false)).isEqualTo(1);
        assertThat(Layout.kernelsFor(6, 4L << 30, 3, false)).isEqualTo(4);
        assertThat(Layout.kernelsFor(6, 1L << 30, 3, false)).isEqualTo(2);
    }

    @Test
    void aNodeOfALargeClusterLeavesMoreCoresToTheNetwork() {
        assertThat(IntStream.of(9, 21, 30, 600).map(nodes -> Layout.kernelsFor(8, 8L << 30, nodes, false)))
                .containsExactly(5, 3, 2, 2);
    }

    @Test
    void aSpreadClusterOfFourCoreMachinesHasOneKernelForEachFromSeventeenNodes() {
        assertThat(IntStream.of(3, 16, 17, 30).map(nodes -> Layout.kernelsFor(4, 8L << 30, nodes, true)))
                .containsExactly(2, 2, 1, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFollowersOfAddedKernelsAreDealtOutOverEachNodesLoops(boolean isSpread) {
        World world = (isSpread ? World.plan().spreadReplicas() : World.plan())
                .nodesPerRegion(5)
                .tuning(Tuning.DEFAULT.withKernels(5))
                .start();
        world.run(Duration.ofSeconds(5));

        assertThat(world.map().kernels()).hasSize(75);
        assertThat(world.map().kernels().stream()
                        .flatMap(seat -> seat.replicas().stream()
                                .skip(1)
                                .map(node -> List.of(node, ClusterMetadata.loopOf(seat.kernel(), 5))))
                        .collect(Collectors.groupingBy(loop -> loop, Collectors.counting()))
                        .values())
                .allMatch(followers -> followers <= 3);
    }

    @Test
    void nodesWithRoomGetMoreKernelsEachOnALoopOfItsOwn() {
        World world = World.plan()
                .regions("east")
                .tuning(Tuning.DEFAULT.withKernels(6))
                .start();
        world.run(Duration.ofSeconds(10));

        assertThat(world.nodes().getFirst().metadata().map().kernels())
                .extracting(seat -> List.of(seat.replicas().getFirst(), ClusterMetadata.loopOf(seat.kernel(), 6)))
                .hasSize(18)
                .doesNotHaveDuplicates();
        Client client = world.client("east");
        assertThat(client.await(
                        client.await(Traffic.create(client, "tally", 17)).count(1)))
                .isEqualTo(1);
    }
}
