package dev.vatline.simulator.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Quota;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Operator;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A map of six, on the first two nodes of each region, loses many of them at once. Kernels have three replicas. */
class LossOfKeepersTest {
    private static final Duration A_WHILE = Duration.ofSeconds(15);
    private static final Quota EARLIER = new Quota("earlier*", 1 << 30);
    private static final Quota LATER = new Quota("later*", 1 << 30);

    private World world;
    private Operator operator;

    @Test
    void kernelsWhoseThreeMachinesHeldHalfTheMapAreAbandonedAfterItsOverride() {
        start(World.plan().spreadReplicas());
        List<SimulatedNode> lost = nodes("east-1", "west-1", "south-1");
        lost.forEach(SimulatedNode::destroy);
        world.run(A_WHILE);
        assertThat(override(new OverrideConsent(names(lost), false))).isInstanceOf(AdminReply.Refused.class);

        lost.getFirst().restart();
        world.run(A_WHILE);
        assertThat(override(new OverrideConsent(names(lost), false))).isEqualTo(new AdminReply.Done());
        world.run(A_WHILE);

        operator.amend(new MetadataChange.Abandon(List.of(1, 4, 7), ""));
        assertThatTheMapGoesOn();
    }

    @Test
    void theThirdRegionAbandonsTwoThatAreDestroyed() {
        start(World.plan());
        List<SimulatedNode> lost = nodes("west-0", "west-1", "south-0", "south-1");
        Stream.of("west", "south")
                .flatMap(region -> world.nodesIn(region).stream())
                .forEach(SimulatedNode::destroy);
        nodes("west-0", "west-1").forEach(SimulatedNode::restart);
        world.run(A_WHILE);
        assertThat(override(new OverrideConsent(names(lost), false))).isInstanceOf(AdminReply.Refused.class);

        assertThat(override(OverrideConsent.TO_LOSS)).isEqualTo(new AdminReply.Done());
        world.run(A_WHILE);

        operator.amend(new MetadataChange.Abandon(List.of(3, 4, 5, 6, 7, 8), ""));
        assertThatTheMapGoesOn();
    }

    /** They are all the members that the map was founded with, and hear only each other at first. */
    @Test
    void foundersThatAllLoseTheirDisksBeginNoSecondMap() {
        start(World.plan().foundedByInit());
        List<SimulatedNode> founders = nodes("east-0", "west-0", "south-0");
        founders.forEach(SimulatedNode::destroy);
        var cut = world.network()
                .partition(
                        founders.stream().map(SimulatedNode::host).toList(),
                        world.nodes().stream()
                                .filter(node -> !founders.contains(node))
                                .map(SimulatedNode::host)
                                .toList());
        founders.forEach(SimulatedNode::restart);
        world.run(A_WHILE);
        cut.mend();
        world.run(A_WHILE);

        assertThat(override(new OverrideConsent(names(founders), false))).isEqualTo(new AdminReply.Done());
        world.run(A_WHILE);

        assertThatTheMapGoesOn();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400, 500, 600, 700, 800, 900, 1000, 1100, 1200, 1400, 1600})
    void aRegionThatIsLostWhileTheMapGrowsDoesNotStopIt(int millis) {
        loseTheEastAsTheMapGrows(millis);

        assertThatTheMapGoesOn();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600, 800, 1000, 1400, 2000})
    void aRegionThatIsLostWhileTheMapShrinksDoesNotStopIt(int millis) {
        start(World.plan().nodesPerRegion(2).spreadReplicas());
        operator.amend(new MetadataChange.Drain("west-0"));
        world.runUntil(
                () -> world.node("east-0").metadata().keepers().replicas().size() == 3);
        world.run(Duration.ofMillis(millis));

        world.nodesIn("east").forEach(SimulatedNode::destroy);
        world.run(A_WHILE);

        operator = new Operator(world, "south");
        assertThatTheMapGoesOn();
    }

    private void loseTheEastAsTheMapGrows(int millis) {
        start(World.plan().nodesPerRegion(2).spreadReplicas().clusterVersion(Versions.V5));
        operator.amend(new MetadataChange.Raise(Versions.V6));
        world.runUntil(
                () -> world.node("east-0").metadata().keepers().replicas().size() == 6);
        world.run(Duration.ofMillis(millis));
        world.nodesIn("east").forEach(SimulatedNode::destroy);
        world.run(A_WHILE);
        operator = new Operator(world, "south");
    }

    private void start(Plan plan) {
        world = plan.start();
        operator = new Operator(world, "east");
        world.run(A_WHILE);
        operator.amend(new MetadataChange.Limit(EARLIER));
    }

    private void assertThatTheMapGoesOn() {
        operator.amend(new MetadataChange.Limit(LATER));
        world.run(A_WHILE);
        String survivor = world.node("east-0").replicas().isEmpty() ? "south-0" : "east-0";
        assertThat(world.node(survivor).metadata().quotas()).contains(EARLIER, LATER);
    }

    private AdminReply override(OverrideConsent consent) {
        return operator.ask(new AdminRequest.OverrideGate(ClusterMetadata.KEEPERS, consent));
    }

    private List<SimulatedNode> nodes(String... names) {
        return Stream.of(names).map(world::node).toList();
    }

    private static List<String> names(List<SimulatedNode> nodes) {
        return nodes.stream().map(SimulatedNode::name).toList();
    }
}
