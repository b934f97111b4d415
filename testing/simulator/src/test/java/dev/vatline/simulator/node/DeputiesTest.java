package dev.vatline.simulator.node;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lost region's kernels are dealt evenly over the other two. */
class DeputiesTest {
    private static final int NODES = 4;

    @ParameterizedTest
    @CsvSource({"3, 1, east, true", "3, 1, south, false", "3, 2, west, false", "6, 2, west, true", "6, 1, east, false"})
    void eachOtherRegionAndNodeTakesItsShareOfALostRegion(int replicas, int kernels, String region, boolean isSilent) {
        World world = start(replicas, kernels);

        world.nodesIn(region).forEach(isSilent ? SimulatedNode::destroy : SimulatedNode::crash);
        world.run(Duration.ofSeconds(6));

        assertEven(world, kernels);
    }

    @Test
    void withEqualLogsTheFirstElectionsAreEven() {
        World world = start(3, 2);
        List<Integer> terms = terms(world);

        world.nodesIn("west").forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(10));

        assertThat(terms(world))
                .zipSatisfy(terms, (now, before) -> assertThat(now).isLessThanOrEqualTo(before + 1));
        assertEven(world, 2);
    }

    @Test
    void aRegionThatWonByItsLongerLogsPassesHalfOfThemOn() {
        World world = start(3, 2);
        world.network()
                .block(
                        world.nodesIn("west").stream().map(SimulatedNode::host).toList(),
                        world.nodesIn("south").stream().map(SimulatedNode::host).toList());
        for (int kernel = 2 * NODES; kernel < 4 * NODES; kernel++) {
            var _ = Traffic.create(world.client("west"), "tally-" + kernel, kernel);
        }
        world.run(Duration.ofSeconds(1));

        world.nodesIn("west").forEach(SimulatedNode::destroy);
        world.run(Duration.ofSeconds(10));

        assertEven(world, 2);
    }

    @ParameterizedTest
    @CsvSource({"3", "6"})
    void aLeadThatMovesWithinItsRegionNeverLeavesIt(int replicas) {
        World world = start(replicas, 1);
        int kernel = NODES + 1;
        String drained = world.leaderOf(kernel).name();
        Set<String> leaders = new HashSet<>();

        world.await(world.operator("west").ask(new AdminRequest.Amend(new MetadataChange.Drain(drained))));
        for (int glance = 0; glance < 200; glance++) {
            world.run(Duration.ofMillis(50));
            servers(world, kernel).forEach(node -> leaders.add(node.name()));
        }

        assertThat(leaders).hasSizeGreaterThan(1).allMatch(node -> node.startsWith("west"));
    }

    @ParameterizedTest
    @CsvSource({"3", "6"})
    void aLeaderWhoseMachineStallsForHalfASecondIsKept(int replicas) {
        World world = start(replicas, 1);
        Traffic traffic = new Traffic(world);
        List<Integer> terms = terms(world);
        SimulatedNode stalled = world.leaderOf(NODES + 1);

        stalled.pause();
        world.run(Duration.ofMillis(600));
        stalled.resume();
        traffic.finish();

        assertThat(terms(world)).isEqualTo(terms);
    }

    @Test
    void aLeaderThatIsOnlyOutOfItsFollowersReachForAMomentIsKept() {
        World world = start(3, 1);
        Traffic traffic = new Traffic(world);
        List<Integer> terms = terms(world);

        List<Cut> cuts = Stream.of("east-1", "south-1")
                .map(follower -> world.network()
                        .freeze(
                                world.node("west-1").host(),
                                world.node(follower).host()))
                .toList();
        world.run(Duration.ofMillis(700));
        cuts.forEach(Cut::mend);
        traffic.finish();

        assertThat(terms(world)).isEqualTo(terms);
    }

    private static Stream<SimulatedNode> servers(World world, int kernel) {
        return world.nodes().stream()
                .filter(node -> node.isUp()
                        && node.replicas().stream()
                                .anyMatch(replica -> replica.group() == kernel && replica.isServing()));
    }

    private static World start(int replicas, int kernels) {
        World world = World.plan()
                .nodesPerRegion(NODES)
                .replicas(replicas)
                .kernelsPerNode(kernels)
                .spreadReplicas()
                .start();
        world.run(Duration.ofSeconds(10));
        return world;
    }

    private static List<Integer> terms(World world) {
        return world.kernelIds().stream()
                .map(kernel -> world.leaderOf(kernel).replicas().stream()
                        .filter(replica -> replica.group() == kernel)
                        .mapToInt(ReplicaReport::term)
                        .sum())
                .toList();
    }

    private static void assertEven(World world, int kernels) {
        List<SimulatedNode> leaders =
                world.kernelIds().stream().map(world::leaderOf).toList();
        Map<String, Long> byRegion =
                leaders.stream().collect(groupingBy(node -> node.host().region(), counting()));
        assertThat(byRegion.values()).containsOnly(3L * NODES * kernels / 2);
        assertThat(leaders.stream().collect(groupingBy(SimulatedNode::name, counting())))
                .allSatisfy((_, led) -> assertThat(led).isLessThanOrEqualTo(Math.ceilDiv(3 * kernels, 2)));
    }
}
