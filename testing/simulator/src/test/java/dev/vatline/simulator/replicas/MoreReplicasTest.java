package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code vatline replicas 3} in a cluster that was founded with one. Its nodes restart with their first configuration. */
class MoreReplicasTest {
    private static final MetadataChange THREE = new MetadataChange.Replicate(3, Optional.empty());
    private static final Duration A_WHILE = Duration.ofSeconds(20);

    private World world;
    private Operator operator;
    private Client client;
    private Tally tally;
    private long calls;

    @Test
    void callsGoOnMeanwhileAndThenOutliveEachDiskInTurn() {
        start(World.plan().regions("east"));
        assertThat(operator.health().notices()).anyMatch(notice -> notice.contains("vatline replicas 3"));

        var reply = world.operator("east").ask(new AdminRequest.Amend(THREE));
        for (int step = 0; step < 100; step++) {
            call();
            world.run(Duration.ofMillis(10));
        }
        assertThat(world.await(reply)).isEqualTo(new AdminReply.Done());
        awaitThree();
        assertThat(operator.health().notices()).noneMatch(notice -> notice.contains("vatline replicas 3"));

        for (SimulatedNode node : world.nodes()) {
            node.destroy();
            call();
            node.restart();
            awaitThree();
        }
        world.losePower();
        world.heal();
        call();
    }

    @ParameterizedTest(name = "{0} ms")
    @ValueSource(ints = {0, 1, 2, 5, 20, 100, 200, 400, 800})
    void aPowerCutAtAnyStepLosesNothingAndNeedsNoOperator(int millis) {
        start(World.plan().regions("east"));
        operator.amend(THREE);
        world.run(Duration.ofMillis(millis));
        world.losePower();
        world.heal();

        call();
        operator.amend(THREE);
        awaitThree();
    }

    @ParameterizedTest(name = "node {0}")
    @ValueSource(ints = {0, 1})
    void aFolderFromWhenItHadTheOnlyReplicaCatchesUpBeforeItAnswers(int number) {
        start(World.plan().regions("east"));
        SimulatedNode node = world.nodes().get(number);
        var old = node.saveDisk();
        operator.amend(THREE);
        awaitThree();
        call();

        node.restoreDisk(old);
        world.heal();
        call();
        awaitThree();
        call();
    }

    @Test
    void aClusterThatGrewFromOneNodeGetsThreeReplicasAndOutlivesThatNode() {
        start(World.plan().regions("east").nodesPerRegion(1));
        assertThat(ask(THREE)).asString().contains("Refused", "needs 3 in east");
        for (String name : List.of("east-1", "east-2")) {
            SimulatedNode node = world.startNode(name, "east");
            operator.amend(new MetadataChange.Add(name, "east", Host.addressOf(node.name())));
        }
        world.run(A_WHILE);

        operator.amend(THREE);
        awaitThree();
        call();
        world.node("east-0").destroy();
        world.node("east-0").restart();
        call();
        awaitThree();
    }

    @Test
    void oneNodeInEachOfThreeRegionsCanSpreadItsReplicas() {
        start(World.plan().nodesPerRegion(1));
        assertThat(ask(THREE)).asString().contains("Refused", "--placement spread");
        assertThat(operator.status().keepers().replicas()).hasSize(1);

        operator.amend(new MetadataChange.Replicate(3, Optional.of(Placement.SPREAD)));
        awaitThree();
        world.nodesIn("west").forEach(SimulatedNode::destroy);

        call();
    }

    @Test
    void theMapGetsTwoReplicasInEachRegionAndKernelsStayInTheirOwn() {
        start(World.plan());

        operator.amend(THREE);
        ClusterMap map = awaitThree().map();

        assertThat(operator.status().keepers().replicas())
                .extracting(node -> map.node(node).region())
                .containsExactlyInAnyOrder("east", "east", "west", "west", "south", "south");
        assertThat(operator.health().misplaced()).isZero();
        assertThat(operator.health().lead(ClusterMetadata.KEEPERS)).isNotNull();
    }

    @Test
    void growingIsRefusedWhileANodeIsDown() {
        start(World.plan().regions("east").nodesPerRegion(4));
        world.node("east-3").crash();
        world.run(A_WHILE);

        assertThat(ask(THREE)).asString().contains("Refused", "east-3");
    }

    @Test
    void growingIsRefusedBeforeTheRaiseAndStatusDoesNotAskForIt() {
        start(World.plan().regions("east").clusterVersion(Versions.V5));

        assertThat(ask(THREE)).asString().contains("Refused", "cluster version 6");
        assertThat(operator.health().notices()).noneMatch(notice -> notice.contains("vatline replicas 3"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 4})
    void anyOtherCountIsRefused(int count) {
        start(World.plan().regions("east"));
        operator.amend(THREE);

        assertThat(ask(new MetadataChange.Replicate(count, Optional.empty())))
                .asString()
                .contains("Refused", "only rise");
    }

    @Test
    void aDevelopmentClusterGainsNoNodeAndIsNotToldToReplicate() {
        start(World.plan().regions("east").development());
        world.startNode("east-3", "east");
        world.node("east-2").destroy();
        world.run(A_WHILE);

        assertThat(List.of(
                        new MetadataChange.Add("east-3", "east", Host.addressOf("east-3")),
                        new MetadataChange.Replace("east-2", "east-3", Host.addressOf("east-3"))))
                .allMatch(amendment -> ask(amendment).reason().contains("never gains a node"));
        assertThat(operator.health().notices()).noneMatch(notice -> notice.contains("vatline replicas 3"));
    }

    /** The vat is on kernel 0, and its caller on the last. */
    private void start(Plan plan) {
        world = plan.replicas(1).start();
        operator = new Operator(world, "east");
        client = world.clientProcess(
                        "caller",
                        "east",
                        options -> options.onKernel(world.map().kernels().size() - 1))
                .client();
        tally = client.await(Traffic.create(client, "tally", 0));
        call();
        world.run(A_WHILE);
    }

    private void call() {
        calls++;
        assertThat(client.await(tally.count(calls))).isEqualTo(calls);
    }

    private AdminReply ask(MetadataChange amendment) {
        return operator.ask(new AdminRequest.Amend(amendment));
    }

    private AdminReply.Reports awaitThree() {
        return operator.await(reports -> new Health(reports).hasReplicas(3));
    }
}
