package dev.vatline.node.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.node.load.ListedMove;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.MetadataChange.Zone.Assignment;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Zones;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The planner keeps each group's replicas in different zones. */
@Tag("long")
class PlacementByZoneTest {
    private static final int LONG_ENOUGH = 5 * ModelCluster.DEAD_AFTER_SECONDS;

    private ModelCluster cluster;

    @ParameterizedTest
    @ValueSource(strings = {"abcabcabc", "aaabbbccc", "aabbccdd", "abca", "aaaaabc"})
    void foundersMayBeListedInAnyOrder(String zones) {
        found(zones, 2, 1);

        assertThat(exposed()).isEmpty();
        assertThat(ClusterMetadata.decode(cluster.metadata.encode())).isEqualTo(cluster.metadata);
    }

    @Test
    void aDarkZoneIsWaitedForButADeadNodeIsRebuiltInItsZone() {
        found("abcabc", 1, 1);
        cluster.down.addAll(List.of("eu-1", "eu-4"));
        assertThat(cluster.run(LONG_ENOUGH)).isEmpty();

        cluster.down.remove("eu-4");
        cluster.run(LONG_ENOUGH);

        assertThat(cluster.metadata.seats()).noneMatch(seat -> seat.holders().contains(1));
        assertThat(exposed()).isEmpty();
    }

    @Test
    void theFirstNodeOfAZoneToReturnIsNotGivenTheReplicasOfTheOthers() {
        found("abcabcabc", 1, 1);
        cluster.down.addAll(List.of("eu-1", "eu-4", "eu-7"));
        cluster.run(LONG_ENOUGH);

        cluster.down.remove("eu-4");
        assertThat(cluster.run(ModelCluster.DEAD_AFTER_SECONDS / 2)).isEmpty();
    }

    @Test
    void aFourthZoneIsEmptiedAndRefilledInFewVersions() {
        found("abcd".repeat(25), 1, 1);
        IntStream.range(0, 25).forEach(rank -> cluster.down.add("eu-" + (4 * rank + 1)));
        cluster.run(2 * ModelCluster.DEAD_AFTER_SECONDS);
        assertThat(cluster.kernels()).noneMatch(seat -> seat.holders().contains(97));

        cluster.down.clear();
        assertThat(cluster.run(2 * ModelCluster.DEAD_AFTER_SECONDS))
                .filteredOn(decision -> decision.shift().kind() == ListedMove.Kind.LEADER)
                .hasSize(25);
        assertThat(cluster.kernels())
                .filteredOn(seat -> seat.holders().contains(97))
                .hasSize(3);
        assertThat(cluster.metadata.version()).isLessThan(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aNodeThatReturnsGetsItsShareBack(int kernelsPerNode) {
        found("abcabcabc", kernelsPerNode, 1);
        cluster.down.add("eu-1");
        cluster.run(LONG_ENOUGH);
        cluster.down.clear();
        cluster.run(LONG_ENOUGH);

        assertThat(cluster.kernels())
                .filteredOn(seat -> seat.replicas().contains(1))
                .hasSize(3 * kernelsPerNode);
        assertThat(cluster.kernels())
                .filteredOn(seat -> seat.replicas().getFirst() == 1)
                .hasSize(kernelsPerNode);
    }

    @Test
    void theLastNodeOfAThirdZoneLeavesOnlyOnceAnotherZoneCanTakeItsPlace() throws Amender.Objection {
        found("abcab", 1, 1);
        Address address = new Address("guest", 1);
        assertThatThrownBy(() -> cluster.amend(new MetadataChange.Drain("eu-2")))
                .hasMessageContaining("too few zones");
        cluster.down.add("eu-2");
        cluster.run(5);
        assertThatThrownBy(() -> cluster.amend(new MetadataChange.Replace("eu-2", "guest", "a", address)))
                .hasMessageContaining("too few zones");

        cluster.amend(new MetadataChange.Replace("eu-2", "guest", "d", address));
        cluster.run(LONG_ENOUGH);
        assertThat(cluster.metadata.map().named("eu-2")).isNull();
        assertThat(exposed()).isEmpty();
    }

    @Test
    void aRegionGainsAndLosesItsZonesAsAWhole() throws Amender.Objection {
        found("abc", 1, 1);
        List<Assignment> none =
                List.of(new Assignment("eu-0", ""), new Assignment("eu-1", ""), new Assignment("eu-2", ""));
        assertThatThrownBy(() -> cluster.amend(new MetadataChange.Zone(none.subList(0, 2))))
                .hasMessageContaining("eu-0 needs a zone");

        cluster.amend(new MetadataChange.Zone(none));
        assertThat(cluster.metadata.map().named("eu-1").zone()).isEmpty();
        assertThatThrownBy(() -> cluster.amend(new MetadataChange.Add("guest", "eu", "a", new Address("guest", 1))))
                .hasMessageContaining("eu-0 needs a zone");
    }

    @Test
    void aMoveThatIsCalledOffGoesBackToItsOwnZone() {
        found("abcabc", 1, 1);
        ClusterMap map = cluster.metadata.map();
        FolderDoubts folders = new FolderDoubts(map, _ -> true);
        folders.compare(1, map, List.of(), BitSet.valueOf(new long[] {-1}));
        CheckIns roll = new CheckIns(0, 1000, 1000, folders);
        List.of(1, 3, 4).forEach(node -> roll.heard(node, 0));

        ReplicaSet moving = new ReplicaSet(0, "eu", List.of(3, 4, 2), List.of(0, 1));
        assertThat(new Retreats(new MetadataDraft(cluster.metadata), roll)
                        .of(moving)
                        .orElseThrow()
                        .replicas())
                .containsExactly(3, 1, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"abcabc", "abcdabcd"})
    void underUnevenLoadTheMovesForANewNodeComeToAnEnd(String zones) throws Amender.Objection {
        for (int seed = 0; seed < 9; seed++) {
            found(zones, 1 + seed % 3, seed);
            double[] works = new Random(seed).doubles(200, 0.02, 0.3).toArray();
            cluster.work = kernel -> works[kernel];
            cluster.run(40);
            cluster.amend(new MetadataChange.Add("guest", "eu", Zones.inTurn(seed / 3, 3), new Address("guest", 1)));
            cluster.run(2 * LONG_ENOUGH);
            assertThat(cluster.run(20)).as("seed %d", seed).isEmpty();
        }
    }

    @Test
    void aNewNodeNeedsAZoneAndAReplacementInheritsOne() throws Amender.Objection {
        found("abc", 1, 1);
        Address address = new Address("guest", 1);
        assertThatThrownBy(() -> cluster.amend(new MetadataChange.Add("guest", "eu", address)))
                .hasMessageContaining("needs a zone");
        assertThatThrownBy(() -> cluster.amend(new MetadataChange.Zone(List.of(new Assignment("eu-0", "a b")))))
                .hasMessageContaining("a zone's name must be");

        cluster.down.add("eu-1");
        cluster.run(5);
        cluster.amend(new MetadataChange.Replace("eu-1", "guest", address));

        assertThat(cluster.metadata.map().named("guest").zone()).isEqualTo("b");
    }

    @Test
    void noHistoryEverGivesAZoneAMajority() {
        for (int seed = 0; seed < 8; seed++) {
            Random random = new Random(seed);
            found(List.of("abcabc", "abcaaab", "abcdab", "abc").get(seed % 4), 1 + seed % 3, seed);
            cluster.work = kernel -> kernel % 5 == 0 ? 0.4 : 0.05;
            for (int step = 0; step < 25; step++) {
                changeAtRandom(random, "new-" + step);
                cluster.settles = random.nextInt(4) > 0;
                for (int second = random.nextInt(30); second >= 0; second--) {
                    cluster.run(1);
                    assertThat(exposed()).as("seed %d, step %d", seed, step).isEmpty();
                }
            }
            cluster.down.clear();
            cluster.computeFactors.clear();
            cluster.settles = true;
            cluster.work = _ -> 0;
            cluster.run(7 * LONG_ENOUGH);

            assertThat(cluster.run(10)).as("seed %d comes to rest", seed).isEmpty();
            assertThat(cluster.metadata.map().nodes())
                    .as("seed %d", seed)
                    .noneMatch(node -> node.standing() == Standing.DRAINING);
            assertThat(exposed()).as("seed %d", seed).isEmpty();
        }
    }

    /** Each region keeps a node in each of its zones. */
    private void changeAtRandom(Random random, String newName) {
        List<Member> active = cluster.metadata.map().nodes().stream()
                .filter(node -> node.standing() == Standing.ACTIVE)
                .toList();
        Member node = active.get(random.nextInt(active.size()));
        List<String> zone =
                active.stream().filter(node::sharesZoneWith).map(Member::name).toList();
        int kernel = random.nextInt(cluster.kernels().size());
        Address address = new Address(newName, 1);
        try {
            switch (random.nextInt(11)) {
                case 0 ->
                    cluster.amend(new MetadataChange.Add(newName, node.region(), Zones.inTurn(kernel, 4), address));
                case 1 ->
                    cluster.amend(
                            zone.size() > 1
                                    ? new MetadataChange.Drain(node.name())
                                    : new MetadataChange.Keep(List.of(kernel)));
                case 2 -> {
                    cluster.down.add(node.name());
                    cluster.run(5);
                    cluster.amend(new MetadataChange.Replace(node.name(), newName, address));
                }
                case 3 -> cluster.down.add(node.name());
                case 4 -> cluster.down.addAll(zone);
                case 5 -> cluster.amend(new MetadataChange.Place(Placement.CHOICES.get(kernel % 2)));
                case 6 -> cluster.computeFactors.put(node.id(), 4);
                case 7 -> {
                    cluster.amend(new MetadataChange.Retire(List.of(kernel), node.region()));
                    cluster.amend(new MetadataChange.Emptied(kernel));
                }
                default -> cluster.down.clear();
            }
        } catch (Amender.Objection objection) {
            assertThat(objection).message().isNotBlank();
        }
    }

    private void found(String zones, int kernelsPerNode, long seed) {
        cluster = new ModelCluster(
                new Layout(3, Placement.REGION, kernelsPerNode),
                zones.chars().mapToObj(Character::toString).toList(),
                seed);
    }

    private List<ReplicaSet> exposed() {
        return cluster.metadata.seats().stream()
                .filter(seat -> seat.replicas().stream()
                                .map(node -> cluster.metadata.map().node(node).place())
                                .distinct()
                                .count()
                        < 3)
                .toList();
    }
}
