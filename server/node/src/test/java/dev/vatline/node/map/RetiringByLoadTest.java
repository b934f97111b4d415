package dev.vatline.node.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which kernels a drain retires, and into which. */
class RetiringByLoadTest {
    private final ModelCluster cluster = new ModelCluster(new Layout(3, Placement.SPREAD, 1), 6, 1, true);

    @Test
    void theDrainOfANodeThatWasRebuiltRetiresTheIdlerOfTheKernelsThatNowShareANode() {
        cluster.place(cluster.kernels().get(5), 5, 3);

        assertThat(cluster.metadata.kernelsTooManyWithout("eu-5", kernel -> kernel == 3 ? 0.5 : 0.1))
                .containsExactly(5);
        assertThat(cluster.metadata.kernelsTooManyWithout("eu-5", kernel -> kernel == 5 ? 0.5 : 0.1))
                .containsExactly(3);
    }

    @Test
    void theDrainOfALeaderRetiresItsOwnKernelHoweverBusy() {
        assertThat(cluster.metadata.kernelsTooManyWithout("eu-5", kernel -> kernel == 5 ? 0.5 : 0.1))
                .containsExactly(5);
    }

    @Test
    void theHeirIsTheIdlestKernelWithWhatItHasJustInherited() throws Exception {
        List<Double> work = List.of(0.8, 0.42, 0.12, 0.32, 0.27, 0.22);
        cluster.work = kernel -> work.get(kernel % 6);
        cluster.run(30);

        cluster.amend(new MetadataChange.Retire(List.of(4, 5), ""));

        assertThat(cluster.metadata.map().destinationOf(4)).isEqualTo(2);
        assertThat(cluster.metadata.map().destinationOf(5)).isEqualTo(3);
    }
}
