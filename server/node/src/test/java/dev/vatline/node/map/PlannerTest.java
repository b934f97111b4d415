package dev.vatline.node.map;

import static dev.vatline.node.map.ModelCluster.DEAD_AFTER_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import dev.vatline.runtime.Grant;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The metadata's rules, where there is no load. */
@Tag("long")
class PlannerTest {
    private ModelCluster cluster;

    @Test
    void leavesAFoundingAlone() {
        found(new Layout(3, Placement.REGION, 2), 5);
        cluster.run(60);

        assertThat(cluster.metadata.version()).isEqualTo(1);
        assertThat(ClusterMetadata.decode(cluster.metadata.encode())).isEqualTo(cluster.metadata);
    }

    @Test
    void rebuildsADeadNodesReplicasAndGivesThemBackWhenItReturns() {
        found(new Layout(3, Placement.REGION, 2), 5);
        cluster.down.add("eu-0");
        cluster.run(DEAD_AFTER_SECONDS - 1);
        assertThat(cluster.metadata.version()).isEqualTo(1);

        cluster.run(20);
        assertThat(cluster.metadata.seats()).noneMatch(seat -> seat.holders().contains(0));

        cluster.down.clear();
        cluster.run(30);
        assertEven();
    }

    @Test
    void callsOffAMoveToANodeThatDiesWhenNoOtherCanTakeIt() throws Amender.Objection {
        found(new Layout(3, Placement.REGION, 2), 3);
        cluster.amend(new MetadataChange.Add("guest", "eu", new Address("guest", 1)));
        while (cluster.kernels().stream().allMatch(seat -> seat.leaving().isEmpty())) {
            cluster.run(1);
        }
        cluster.down.add("guest");
        cluster.settles = false;
        cluster.run(5);
        cluster.settles = true;
        cluster.amend(new MetadataChange.Drain("guest"));
        cluster.run(20);

        assertThat(cluster.metadata.map().hasRemoved("guest")).isTrue();
    }

    @Test
    void movesNothingWhenARegionIsCutOffAndReturnsNodeByNode() {
        found(new Layout(3, Placement.REGION, 1), 7);
        cluster.metadata.map().nodes().stream()
                .filter(node -> node.region().equals("us"))
                .forEach(node -> cluster.down.add(node.name()));
        cluster.run(10 * DEAD_AFTER_SECONDS);
        for (String name : List.copyOf(cluster.down)) {
            cluster.down.remove(name);
            cluster.run(1);
        }

        assertThat(cluster.metadata.version()).isEqualTo(1);
    }

    @Test
    void givesANewRegionKernelsOnceItHasEnoughNodes() throws Exception {
        found(new Layout(3, Placement.REGION, 1), 3);
        for (int i = 0; i < 3; i++) {
            assertThat(cluster.metadata.map().regions()).doesNotContain("mars");
            cluster.amend(new MetadataChange.Add("mars-" + i, "mars", new Address("mars", i + 1)));
            cluster.run(5);
        }

        assertThat(cluster.metadata.map().kernels()).hasSize(12);
        assertThat(cluster.metadata.map().directoryKernels()).isEqualTo(9);
        assertEven();
    }

    @Test
    void refusesWhatIsNotSafe() {
        found(new Layout(3, Placement.REGION, 1), 3);
        Address fresh = new Address("new", 1);
        assertRefused(new MetadataChange.Drain("eu-0"), "add a node there first");
        assertRefused(new MetadataChange.Drain("nobody"), "no node named nobody");
        assertRefused(new MetadataChange.Replace("eu-0", "eu-9", fresh), "was heard from moments ago");
        assertRefused(new MetadataChange.Add("eu-0", "eu", fresh), "another node named eu-0");
        assertRefused(new MetadataChange.Add("eu-9", "eu", new Address("eu", 1)), "is the address of eu-0");
        assertRefused(new MetadataChange.Add("eu 9\n", "eu", fresh), "a node's name must be");
        assertRefused(new MetadataChange.Revoke(Founding.ADMIN), "the last token that can administer");
        assertRefused(
                new MetadataChange.Issue(new Token(Founding.ADMIN, Tokens.digest("other"), Grant.everything("x"))),
                "already a token named admin");

        cluster.down.addAll(List.of("eu-0", "eu-1"));
        cluster.run(10);
        assertRefused(new MetadataChange.Replace("eu-0", "eu-9", fresh), "most replicas of kernel 0 are down");
    }

    @Test
    void neverGivesUpTheOnlyCopy() {
        found(new Layout(1, Placement.REGION, 1), 4);
        cluster.down.add("us-1");
        cluster.run(5 * DEAD_AFTER_SECONDS);

        assertThat(cluster.metadata.version()).isEqualTo(1);
        assertRefused(new MetadataChange.Drain("us-1"), "nothing safe to copy");
    }

    @Test
    void endsEvenAndWithinItsPlacementAfterAnyChanges() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            Placement placement = random.nextBoolean() ? Placement.REGION : Placement.SPREAD;
            found(new Layout(random.nextInt(4) == 0 ? 1 : 3, placement, 1 + random.nextInt(3)), 3 + random.nextInt(4));
            for (int change = 0; change < 10; change++) {
                changeAtRandom(random, "new-" + change);
                cluster.run(random.nextInt(2 * DEAD_AFTER_SECONDS));
            }
            cluster.down.clear();
            cluster.run(100);
            long version = cluster.metadata.version();
            cluster.run(10);

            assertThat(cluster.metadata.version())
                    .as("seed %d comes to rest", seed)
                    .isEqualTo(version);
            assertThat(cluster.metadata.map().nodes()).noneMatch(node -> node.standing() == Standing.DRAINING);
            cluster.metadata.map().kernels().forEach(this::assertPlaced);
            assertEven();
        }
    }

    private void changeAtRandom(Random random, String newName) {
        Member node = cluster.metadata
                .map()
                .node(random.nextInt(cluster.metadata.map().nodes().size()));
        try {
            switch (random.nextInt(5)) {
                case 0 -> cluster.amend(new MetadataChange.Add(newName, node.region(), new Address(newName, 1)));
                case 1 -> cluster.amend(new MetadataChange.Drain(node.name()));
                case 2 -> cluster.amend(new MetadataChange.Replace(node.name(), newName, new Address(newName, 1)));
                case 3 -> cluster.down.add(node.name());
                default -> cluster.down.clear();
            }
        } catch (Amender.Objection objection) {
            assertThat(objection).message().isNotBlank();
        }
    }

    private void assertPlaced(ReplicaSet seat) {
        List<String> regions = seat.replicas().stream()
                .map(node -> cluster.metadata.map().node(node).region())
                .toList();
        assertThat(seat.leaving()).isEmpty();
        assertThat(seat.replicas())
                .doesNotHaveDuplicates()
                .hasSize(cluster.metadata.layout().replicas());
        assertThat(regions.getFirst()).isEqualTo(seat.region());
        assertThat(Set.copyOf(regions))
                .hasSize(cluster.metadata.layout().placement() == Placement.REGION ? 1 : regions.size());
    }

    private void assertEven() {
        for (String region : cluster.metadata.map().regions()) {
            assertThat(spread(region, false)).as("replicas in %s", region).isLessThanOrEqualTo(1);
            assertThat(spread(region, true)).as("leaders in %s", region).isLessThanOrEqualTo(1);
        }
    }

    private int spread(String region, boolean ofLeaders) {
        IntSummaryStatistics counts = cluster.metadata.map().nodes().stream()
                .filter(node -> node.region().equals(region) && node.standing() == Standing.ACTIVE)
                .mapToInt(node -> count(seat -> ofLeaders
                        ? seat.replicas().getFirst() == node.id()
                        : seat.replicas().contains(node.id())))
                .summaryStatistics();
        return counts.getMax() - counts.getMin();
    }

    private int count(Predicate<ReplicaSet> test) {
        return (int) cluster.metadata.map().kernels().stream().filter(test).count();
    }

    private void assertRefused(MetadataChange amendment, String reason) {
        assertThatThrownBy(() -> cluster.amend(amendment)).hasMessageContaining(reason);
    }

    private void found(Layout layout, int nodesPerRegion) {
        cluster = new ModelCluster(layout, nodesPerRegion, 1);
    }
}
