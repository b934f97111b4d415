package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.kernel.Settings;
import dev.vatline.log.LogTuning;
import dev.vatline.log.ReplicaStatus;
import dev.vatline.node.Tuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.LaterRelease;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    private static final int SEEDS = Integer.getInteger("vatline.seeds", 4);

    private World world;
    private Operator operator;
    private Traffic traffic;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aNewNodeGetsAKernelThatCanBeUsed(int replicas) {
        start(World.plan().regions("east", "west").replicas(replicas));
        Client client = world.client("east");
        add("west-new", "west");
        operator.awaitMap(map -> map.kernels().size() == 7);
        operator.awaitHealthy();

        assertThat(world.leaderOf(6).name()).isEqualTo("west-new");
        assertThat(client.await(Traffic.create(client, "newcomer", 6).count(1))).isEqualTo(1);
        finishWithin(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void everyFounderCanBeDrainedUnderLoad(int replicas) {
        start(World.plan().regions("east").replicas(replicas));
        for (SimulatedNode founder : world.nodesIn("east")) {
            add(founder.name() + "-heir", "east");
            operator.awaitHealthy();
            operator.amend(new MetadataChange.Drain(founder.name()));
            operator.awaitMap(map -> map.named(founder.name()) == null);
            world.runUntil(() -> founder.replicas().isEmpty());
            founder.destroy();
        }

        operator.awaitHealthy();
        finishWithin(Duration.ofMillis(500));
    }

    @Test
    void aDeadNodeIsReplacedAndTheNextLossIsSurvived() {
        start(World.plan().regions("east", "west"));
        MetadataChange replace = new MetadataChange.Replace("east-0", "east-new", Host.addressOf("east-new"));
        assertThat(operator.ask(new AdminRequest.Amend(replace))).isInstanceOf(AdminReply.Refused.class);
        world.node("east-0").destroy();
        world.run(Duration.ofSeconds(10));
        world.startNode("east-new", "east");
        operator.amend(replace);

        ClusterMap map = operator.awaitHealthy();
        assertThat(map.named("east-0")).isNull();
        assertThat(map.kernels()).hasSize(6);
        world.node("east-1").destroy();
        world.run(Duration.ofSeconds(3));
        finishWithin(Duration.ofSeconds(2));
    }

    @Test
    void replicasOnANodeThatStaysDeadAreRebuiltAndReturnWithIt() {
        start(World.plan().regions("east").nodesPerRegion(5).tuning(Tuning.DEFAULT.withDeadAfterMillis(5_000)));
        world.node("east-1").losePower();
        operator.await(reports -> reports.map().version() > 1
                && new Health(reports)
                        .problems()
                        .equals(List.of("east-1 does not answer at " + Host.addressOf("east-1"))));
        assertThat(operator.status().map().kernels())
                .noneMatch(seat -> seat.holders().contains(1));

        world.node("east-2").losePower();
        world.run(Duration.ofSeconds(3));
        assertThat(operator.health().isServing()).isTrue();

        world.heal();
        operator.awaitMap(map -> map.kernels().stream()
                        .map(seat -> seat.replicas().getFirst())
                        .distinct()
                        .count()
                == 5);
        operator.awaitHealthy();
        world.run(Duration.ofSeconds(10));
        for (SimulatedNode node : world.nodes()) {
            assertThat(node.disk().storage().groups()).as("files of %s", node).hasSameSizeAs(node.replicas());
        }
        finishWithin(Duration.ofSeconds(2));
    }

    @Test
    void callsGoOnWithoutTheKeepersAlsoAcrossRestartsInTurn() {
        callsGoOnWithoutTheKeepersAfter(south -> {
            for (SimulatedNode node : south) {
                node.losePower();
                node.restart();
                world.run(Duration.ofSeconds(6));
            }
        });
    }

    /** Only the map could tell that their folders are the latest. The other regions' kernels need no override. */
    @Test
    void aRegionThatRestartsTogetherWithoutTheKeepersWaitsUntilItIsOverridden() {
        callsGoOnWithoutTheKeepersAfter(south -> {
            south.forEach(SimulatedNode::losePower);
            south.forEach(SimulatedNode::restart);
            world.run(Duration.ofSeconds(20));
            List<ReplicaReport> kernels = south.stream()
                    .flatMap(node -> node.replicas().stream())
                    .filter(replica -> replica.group() != ClusterMetadata.KEEPERS)
                    .toList();
            assertThat(kernels).isNotEmpty().noneMatch(ReplicaReport::isServing);
            kernels.stream()
                    .map(ReplicaReport::group)
                    .distinct()
                    .forEach(kernel -> operator.ask(new AdminRequest.OverrideGate(kernel)));
        });
    }

    private void callsGoOnWithoutTheKeepersAfter(Consumer<List<SimulatedNode>> restarts) {
        start(World.plan().mapOfThree());
        add("south-new", "south");
        operator.awaitMap(map -> map.kernels().size() == 10);
        operator.awaitHealthy();
        Client client = world.client("south");
        Traffic.Tally tally = client.await(Traffic.create(client, "newcomer", 9));
        world.node("east-0").losePower();
        world.node("west-0").losePower();
        restarts.accept(world.nodesIn("south"));

        assertThat(client.await(tally.count(1))).isEqualTo(1);
        traffic.finish();
        assertThat(operator.health().isServing()).isTrue();
        assertThat(operator.health().problems()).contains("the map has no leader");
        assertThat(operator.ask(new AdminRequest.Amend(new MetadataChange.Drain("south-1"))))
                .isInstanceOf(AdminReply.Unavailable.class);
    }

    @Test
    void aNodeThatLostItsDiskFindsAClusterThatHasChangedAroundIt() {
        start(World.plan().regions("east"));
        for (String founder : List.of("east-0", "east-1", "east-2")) {
            add(founder + "-heir", "east");
            operator.awaitHealthy();
            operator.amend(new MetadataChange.Drain(founder));
            operator.awaitMap(map -> map.named(founder) == null);
            world.node(founder).destroy();
        }
        world.node("east-1-heir").destroy();
        world.node("east-1-heir").restart();

        operator.awaitHealthy();

        traffic.finish();
    }

    /** A kernel whose leader may not serve it yet commits nothing, and its replicas still move. */
    @Test
    void onceTheMapHasEndedAMoveNoRestartNeedsTheFormerMembers() {
        world = World.plan().regions("east", "west", "south").start();
        operator = new Operator(world, "east");
        ClusterMap before = operator.awaitHealthy();
        world.nodes().forEach(node -> node.drivers().forEach(LaterRelease::migrate));
        world.run(Duration.ofSeconds(2));
        world.losePower();
        world.nodes().forEach(SimulatedNode::restart);
        operator.amend(new MetadataChange.Place(Placement.SPREAD));
        Supplier<Stream<ReplicaSet>> moved = () -> world.nodes().getFirst().metadata().map().kernels().stream()
                .filter(seat -> seat.leaving().isEmpty() && !seat.equals(before.kernel(seat.kernel())));
        world.runUntil(() -> moved.get().findAny().isPresent());
        ReplicaSet seat = moved.get().findFirst().orElseThrow();
        assertThat(reportsOf(seat)).noneMatch(ReplicaReport::isServing);

        world.losePower();
        world.heal();
        before.kernel(seat.kernel()).replicas().stream()
                .filter(former -> !seat.replicas().contains(former))
                .forEach(former -> world.nodes().get(former).destroy());

        world.run(Duration.ofSeconds(2));
        assertThat(reportsOf(seat)).anyMatch(replica -> replica.role() == ReplicaStatus.Role.LEADER);
    }

    @Test
    void changesOfMembershipSurviveFaults() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Plan plan = switch (seed % 4) {
                case 0 -> World.plan().regions("east");
                case 1 -> World.plan().regions("east").kernelsPerNode(2);
                case 2 -> World.plan().regions("east").replicas(1);
                default -> World.plan().spreadReplicas();
            };
            Tuning hasty = new Tuning(Settings.DEFAULT, 200, 200, 32, true, 100);
            start(plan.seed(seed).nodesPerRegion(4).tuning(hasty));
            String drained = "east-" + seed / 4 % 4;
            add("east-new", "east");
            operator.amend(new MetadataChange.Drain(drained));
            world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(700));
            world.run(Duration.ofSeconds(15));
            world.heal();

            assertThat(operator.awaitHealthy().named(drained)).isNull();
            traffic.finish();
            world.assertTablesEmpty();
        }
    }

    private void start(Plan plan) {
        world = plan.logTuning(LogTuning.TINY).start();
        operator = new Operator(world, "east");
        traffic = new Traffic(world);
    }

    private Stream<ReplicaReport> reportsOf(ReplicaSet seat) {
        return world.nodes().stream()
                .flatMap(node -> node.replicas().stream())
                .filter(replica -> replica.group() == seat.kernel());
    }

    private void add(String name, String region) {
        world.startNode(name, region);
        operator.amend(new MetadataChange.Add(name, region, Host.addressOf(name)));
    }

    private void finishWithin(Duration limit) {
        traffic.finish();
        Duration worst = traffic.takeWorst();
        assertThat(worst).isLessThan(limit);
    }
}
