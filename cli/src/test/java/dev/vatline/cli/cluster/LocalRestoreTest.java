package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.cluster.ClusterPlan;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.Origin;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The local cluster for a backup of three spread nodes, whose third region's kernel has been retired. */
class LocalRestoreTest {
    private final ClusterMetadata metadata = Founding.metadata(
            "test",
            new Layout(3, Placement.SPREAD, 1),
            Tokens.digest("secret"),
            ClusterPlan.USUAL_REGIONS.stream()
                    .map(region -> new Founding.Founder(region + "-1", region, new Address(region, 1)))
                    .toList(),
            new Origin(1, 1, false, 3, List.of("eu", "us", ">0")));

    @Test
    void aRegionWithOnlyFollowersIsKept() {
        assertThat(LocalRestore.planOf(metadata).describe())
                .isEqualTo("3 nodes in eu, us, asia, with 3 replicas across regions and 1 kernel a node");
    }

    @Test
    void sixReplicasStayInThreeRegions() {
        ClusterMetadata six = new ClusterMetadata(
                metadata.fingerprint(),
                metadata.layout().withReplicas(6),
                metadata.map(),
                metadata.keepers(),
                metadata.firstMembers(),
                metadata.tokens(),
                metadata.restoredKernels());

        assertThat(LocalRestore.planOf(six).describe())
                .isEqualTo("6 nodes in eu, us, asia, with 6 replicas across regions and 1 kernel a node");
    }

    @Test
    void withoutTheThirdRegionTheOthersGrowToHoldTheirReplicas() {
        ClusterMap map = metadata.map();
        List<Member> nodes = new ArrayList<>(map.nodes());
        nodes.set(2, map.node(2).with(Standing.REMOVED));
        ClusterMetadata shrunk = new ClusterMetadata(
                metadata.fingerprint(),
                metadata.layout(),
                new ClusterMap(map.cluster(), 2, 3, nodes, map.kernels(), map.heirs(), map.replaced()),
                metadata.keepers(),
                metadata.firstMembers(),
                metadata.tokens(),
                metadata.restoredKernels());

        assertThat(LocalRestore.planOf(shrunk).describe())
                .isEqualTo("6 nodes in eu, us, with 3 replicas and 1 kernel a node");
    }
}
