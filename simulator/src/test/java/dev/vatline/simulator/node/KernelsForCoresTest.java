package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Layout;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster has as many kernels as its machines can run. */
class KernelsForCoresTest {
    @Test
    void aNodeHasRoomByItsCoresAndItsHeap() {
        assertThat(Layout.kernelsFor(1, 64 << 20)).isEqualTo(1);
        assertThat(Layout.kernelsFor(2, 4L << 30)).isEqualTo(1);
        assertThat(Layout.kernelsFor(6, 4L << 30)).isEqualTo(4);
        assertThat(Layout.kernelsFor(6, 1L << 30)).isEqualTo(2);
    }

    @Test
    void nodesWithRoomGetMoreKernelsEachOnALoopOfItsOwn() {
        World world = World.plan()
                .regions("east")
                .tuning(Tuning.DEFAULT.withKernels(6))
                .start();
        world.run(Duration.ofSeconds(10));

        assertThat(world.nodes().getFirst().charter().map().kernels())
                .extracting(seat -> List.of(seat.replicas().getFirst(), Charter.loopOf(seat.kernel(), 6)))
                .hasSize(18)
                .doesNotHaveDuplicates();
        Client client = world.client("east");
        assertThat(client.await(
                        client.await(Traffic.create(client, "tally", 17)).count(1)))
                .isEqualTo(1);
    }
}
