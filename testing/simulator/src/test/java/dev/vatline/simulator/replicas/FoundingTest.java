package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With one replica, a founder whose kernel has moved away has an empty folder for it, and needs nobody's vote. */
class FoundingTest {
    private static final Duration A_WHILE = Duration.ofSeconds(5);

    private final World world = World.plan()
            .regions("east", "west")
            .nodesPerRegion(2)
            .replicas(1)
            .logTuning(LogTuning.TINY)
            .start();
    private final Operator operator = new Operator(world, "east");

    @Test
    void aKernelThatMovesBackToItsFounderKeepsItsHistory() {
        Traffic traffic = new Traffic(world);
        int kernel = moveAwayFromFirstFounderOf("west");

        moveBack(kernel, "west");
        traffic.finish();
    }

    /** The map is kept by east-0. */
    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void aFounderThatHasLostItsCopyOfTheMapDoesNotStartAKernelThatHasLeft(String region) {
        Traffic traffic = new Traffic(world);
        int kernel = moveAwayFromFirstFounderOf(region);
        SimulatedNode founder = world.node(region + "-0");
        founder.crash();
        founder.disk().storage().disk().delete("charter");
        Cut cut = cutOff(founder);
        founder.restart();

        assertNeverServes(founder, kernel);
        cut.mend();
        assertNeverServes(founder, kernel);
        moveBack(kernel, region);
        traffic.finish();
    }

    @Test
    void aDrainedFounderThatIsStartedWithAnEmptyDiskFoundsNothing() {
        SimulatedNode founder = world.node("east-0");
        drain(founder.name());
        founder.destroy();
        Cut cut = cutOff(founder);
        founder.restart();

        assertNeverServes(founder, ClusterMetadata.KEEPERS);
        assertThat(founder.replicas())
                .hasSize(2)
                .allMatch(each -> each.problem().contains("may have moved away"));
        cut.mend();
        world.runUntil(() -> founder.replicas().isEmpty());
    }

    @Test
    void anOverrideStartsAKernelWithoutWordFromTheKeepers() {
        world.node("east-0").crash();
        SimulatedNode founder = world.node("west-0");
        founder.destroy();
        founder.restart();
        assertNeverServes(founder, 2);

        assertThat(new Operator(world, "west").ask(new AdminRequest.OverrideGate(2, OverrideConsent.TO_LOSS)))
                .isEqualTo(new AdminReply.Done());
        assertThat(world.runUntil(() -> serves(founder, 2), A_WHILE)).isTrue();
    }

    /** The founder is given a second kernel, and then parts with its own to even the load. */
    private int moveAwayFromFirstFounderOf(String region) {
        SimulatedNode founder = world.node(region + "-0");
        int kernel = founder.drivers().getFirst().id();
        drain(region + "-1");
        world.startNode("guest", region);
        operator.amend(new MetadataChange.Add("guest", region, Host.addressOf("guest")));
        world.runUntil(() -> !founder.disk().storage().groups().contains(kernel));
        return kernel;
    }

    private void moveBack(int kernel, String region) {
        drain("guest");
        assertThat(world.leaderOf(kernel).name()).isEqualTo(region + "-0");
    }

    private void drain(String name) {
        operator.awaitHealthy();
        operator.amend(new MetadataChange.Drain(name));
        operator.awaitMap(map -> map.named(name) == null);
        operator.awaitHealthy();
    }

    private Cut cutOff(SimulatedNode node) {
        List<Host> others = world.nodes().stream()
                .filter(other -> other != node)
                .map(SimulatedNode::host)
                .toList();
        return world.network().partition(List.of(node.host()), others);
    }

    private void assertNeverServes(SimulatedNode node, int group) {
        assertThat(world.runUntil(() -> serves(node, group), A_WHILE))
                .as("%s serves %s", node, ClusterMetadata.show(group))
                .isFalse();
    }

    private static boolean serves(SimulatedNode node, int group) {
        return node.replicas().stream().filter(ReplicaReport::isServing).anyMatch(each -> each.group() == group);
    }
}
