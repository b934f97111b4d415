package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cluster with six replicas outlives with no operator, and where it keeps them. */
class SixReplicasTest {
    private static final MetadataChange SIX = new MetadataChange.Replicate(6, Optional.empty());
    private static final Duration RECOVERY = Duration.ofSeconds(10);
    private static final Duration A_WHILE = Duration.ofSeconds(20);

    /** Each strikes the nodes of one kernel, by their places in a shuffled list. */
    enum Calamity {
        AN_OUTAGE_AND_THEN_A_LOSS(it -> {
            it.holder(0).crash();
            it.world.run(Duration.ofSeconds(5));
            it.holder(1).destroy();
            it.holder(0).restart();
        }),
        A_LOSS_AND_THEN_A_RESTART(it -> {
            it.holder(0).destroy();
            bounce(it.holder(1));
        }),
        A_RESTART_DURING_A_PAUSE(it -> {
            it.holder(0).pause();
            it.world.run(Duration.ofSeconds(9));
            bounce(it.holder(1));
        }),
        A_POWER_CUT_THAT_KILLS_ONE(it -> it.cutPower(List.of(it.holder(0)))),
        A_POWER_CUT_THAT_KILLS_TWO(it -> it.cutPower(List.of(it.holder(0), it.holder(1)))),
        A_POWER_CUT_THAT_KILLS_ONE_BESIDE_AN_OLD_DISK(it -> {
            var old = it.holder(1).saveDisk();
            it.call();
            it.holder(1).restoreDisk(old);
            it.cutPower(List.of(it.holder(0)));
        }),
        TWO_DESTROYED_MACHINES(it -> {
            it.holder(0).destroy();
            it.holder(1).destroy();
        }),
        TWO_LOST_DISKS_WHILE_A_THIRD_LAGS(it -> {
            it.holder(2).crash();
            it.call();
            it.holder(0).destroy();
            it.holder(1).destroy();
            it.world.heal();
        }),
        TWO_OLD_DISKS_WHILE_A_THIRD_LAGS(it -> {
            var first = it.holder(0).saveDisk();
            var second = it.holder(1).saveDisk();
            it.holder(2).crash();
            it.call();
            it.holder(0).restoreDisk(first);
            it.holder(1).restoreDisk(second);
            it.world.heal();
        }),
        A_DESTROYED_REGION(it -> it.region().forEach(SimulatedNode::destroy)),
        A_DESTROYED_REGION_AND_A_RESTART(it -> {
            it.region().forEach(SimulatedNode::destroy);
            bounce(it.outsider());
        }),
        A_POWER_CUT_THAT_KILLS_A_REGION(it -> it.cutPower(it.region()));

        @SuppressWarnings("ImmutableEnumChecker") // It has no state.
        private final Consumer<SixReplicasTest> strike;

        Calamity(Consumer<SixReplicasTest> strike) {
            this.strike = strike;
        }
    }

    private World world;
    private Operator operator;
    private Client client;
    private Tally tally;
    private List<SimulatedNode> holders;
    private long calls;

    @ParameterizedTest
    @EnumSource
    void aKernelAndTheMapServeAgainWithNoOperatorAfter(Calamity calamity) {
        for (int first = 0; first < 6; first += 2) {
            start(spread().seed(first + 1).replicas(6).tuning(Tuning.DEFAULT.withRunningAhead(true)));
            Collections.rotate(holders, -first);
            Collections.shuffle(holders.subList(1, 6), new Random(first));

            calamity.strike.accept(this);

            Promise<Long> next = tally.count(++calls);
            assertThat(world.runUntil(next::isSettled, RECOVERY)).isTrue();
            assertThat(client.await(next)).isEqualTo(calls);
            new Operator(world, outsider().host().region())
                    .await(reports -> new Health(reports).lead(ClusterMetadata.KEEPERS) != null);
        }
    }

    @Test
    void aRegionAndOneMoreMachineNeedAnOverrideThatLosesNothing() {
        start(spread().replicas(6));
        Collections.rotate(holders, -1);
        SimulatedNode third = outsider();
        region().forEach(SimulatedNode::destroy);
        third.destroy();
        third.restart();
        Promise<Long> next = tally.count(++calls);
        assertThat(world.runUntil(next::isSettled, A_WHILE)).isFalse();

        List<String> destroyed = Stream.concat(region().stream(), Stream.of(third))
                .map(SimulatedNode::name)
                .toList();
        assertThat(operator.ask(new AdminRequest.OverrideGate(0, new OverrideConsent(List.of(), false))))
                .isInstanceOf(AdminReply.Refused.class);
        for (int group : List.of(ClusterMetadata.KEEPERS, 0)) {
            assertThat(operator.ask(new AdminRequest.OverrideGate(group, new OverrideConsent(destroyed, false))))
                    .isNotInstanceOf(AdminReply.Refused.class);
        }

        assertThat(client.await(next)).isEqualTo(calls);
    }

    @ParameterizedTest(name = "{0} ms")
    @ValueSource(ints = {0, 200, 500, 900, 1400})
    void threeBecomeSixThoughThePowerFailsMeanwhile(int millis) {
        start(spread());
        operator.amend(SIX);
        world.run(Duration.ofMillis(millis));
        world.losePower();
        world.heal();
        call();
        assertTwoInEachRegion(awaitSix());

        world.run(Duration.ofSeconds(1));
        cutPower(world.nodesIn("south"));
        call();
    }

    @Test
    void oneRegionOfSixNodesOutlivesAnyTwo() {
        start(World.plan().regions("east").nodesPerRegion(6));
        operator.amend(SIX);
        awaitSix();

        cutPower(holders.subList(0, 2));
        call();
    }

    @Test
    void sixAreRefusedBeforeTheRaise() {
        start(spread().clusterVersion(Versions.V5));

        assertThat(ask(SIX)).asString().contains("Refused", "cluster version 6");
    }

    @Test
    void sixAreRefusedWhereARegionHasOneNodeAndNothingChanges() {
        start(spread().nodesPerRegion(1));

        assertThat(ask(SIX)).asString().contains("Refused", "2 nodes in each of three regions");
        assertThat(operator.status().map().kernels())
                .allMatch(seat -> seat.replicas().size() == 3);
    }

    @Test
    void aNewNodeGetsAKernelWithSixAndTakesOverFromOneThatIsDrained() {
        start(spread().replicas(6).nodesPerRegion(2));
        assertThat(ask(new MetadataChange.Drain("west-0"))).asString().contains("Refused", "add a node there first");

        add("west-2", "west");
        operator.awaitMap(map -> map.kernels().size() == 7);
        operator.amend(new MetadataChange.Drain("west-0"));
        operator.awaitMap(map -> map.node(2).standing() == ClusterMap.Standing.REMOVED);

        assertTwoInEachRegion(awaitSix());
        call();
    }

    @Test
    void aDeadNodesReplicasAreRebuiltInItsRegionSoThatTwoMoreMayBeLost() {
        start(spread().replicas(6).tuning(Tuning.DEFAULT.withDeadAfterMillis(5000)));
        holder(1).destroy();
        int dead = world.nodes().indexOf(holder(1));
        assertTwoInEachRegion(operator.await(
                reports -> seats(reports).noneMatch(seat -> seat.holders().contains(dead))));

        holder(0).destroy();
        holder(2).destroy();
        call();
    }

    @Test
    void followersCrossToAFourthRegionWhenTheirOwnIsDrained() {
        start(spread().replicas(6).nodesPerRegion(2));
        add("north-0", "north");
        add("north-1", "north");
        operator.awaitHealthy();
        operator.amend(new MetadataChange.Retire(List.of(4, 5), "north"));
        operator.awaitHealthy();
        operator.amend(new MetadataChange.Drain("south-0"));
        operator.amend(new MetadataChange.Drain("south-1"));
        operator.awaitMap(map -> map.members().size() == 6);

        assertTwoInEachRegion(awaitSix());
        call();
    }

    @Test
    void sixInOneRegionSpreadToTwoInEachAndGatherAgain() {
        start(World.plan().replicas(6).nodesPerRegion(6));

        operator.amend(new MetadataChange.Place(Placement.SPREAD));
        operator.await(reports -> reports.placement() == Placement.SPREAD);
        assertTwoInEachRegion(awaitSix());
        call();

        operator.amend(new MetadataChange.Place(Placement.REGION));
        operator.await(reports -> new Health(reports).misplaced() == 0);
        call();
    }

    @Test
    void aRegionsTwoReplicasAreInDifferentZones() {
        start(spread().replicas(6).nodesPerRegion(5).zones(2));

        AdminReply.Reports reports = operator.status();
        assertThat(seats(reports))
                .allSatisfy(seat -> assertThat(seat.replicas())
                        .extracting(node -> reports.map().node(node).place())
                        .doesNotHaveDuplicates());
    }

    private static Plan spread() {
        return World.plan().spreadReplicas();
    }

    /** The vat and its caller are on kernel 0. */
    private void start(Plan plan) {
        world = plan.start();
        operator = new Operator(world, "east");
        client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        tally = client.await(Traffic.create(client, "tally", 0));
        calls = 0;
        call();
        world.run(RECOVERY);
        call();
        holders = new ArrayList<>(world.map().kernel(0).replicas().stream()
                .map(world.nodes()::get)
                .toList());
    }

    private void add(String name, String region) {
        world.startNode(name, region);
        operator.amend(new MetadataChange.Add(name, region, Host.addressOf(name)));
    }

    private void call() {
        calls++;
        assertThat(client.await(tally.count(calls))).isEqualTo(calls);
    }

    private SimulatedNode holder(int place) {
        return holders.get(place);
    }

    private List<SimulatedNode> region() {
        return world.nodesIn(holder(0).host().region());
    }

    private SimulatedNode outsider() {
        return holders.stream()
                .filter(node -> !region().contains(node))
                .findFirst()
                .orElseThrow();
    }

    private void cutPower(List<SimulatedNode> dying) {
        world.losePower();
        world.nodes().stream().filter(node -> !dying.contains(node)).forEach(SimulatedNode::restart);
    }

    private static void bounce(SimulatedNode node) {
        node.crash();
        node.restart();
    }

    private AdminReply ask(MetadataChange amendment) {
        return operator.ask(new AdminRequest.Amend(amendment));
    }

    private AdminReply.Reports awaitSix() {
        return operator.await(reports -> new Health(reports).hasReplicas(6)
                && new Health(reports).problems().isEmpty());
    }

    private static Stream<ReplicaSet> seats(AdminReply.Reports reports) {
        return Stream.concat(Stream.of(reports.keepers()), reports.map().liveKernels().stream());
    }

    private static void assertTwoInEachRegion(AdminReply.Reports reports) {
        assertThat(seats(reports)).allSatisfy(seat -> {
            Map<String, Long> counts = seat.replicas().stream()
                    .map(node -> reports.map().node(node).region())
                    .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
            assertThat(counts.values()).containsExactly(2L, 2L, 2L);
        });
    }
}
