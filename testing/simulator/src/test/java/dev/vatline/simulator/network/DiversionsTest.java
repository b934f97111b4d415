package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DiversionsTest {
    /** The longest that a call takes when some of its hops go through a third region. */
    private static final Duration DIVERTED = Duration.ofMillis(700);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callsGoOnWhileTwoRegionsAreCutFromEachOther(boolean isSpread) {
        World world = (isSpread ? World.plan().spreadReplicas() : World.plan()).start();
        Traffic traffic = new Traffic(world);
        world.run(Duration.ofSeconds(2));
        Duration usual = traffic.takeWorst();

        Cut cut = world.network().partition(hosts(world, "east"), hosts(world, "west"));
        world.run(Duration.ofSeconds(4));
        assertThat(traffic.takeWorst()).isLessThan(Duration.ofSeconds(3));
        world.run(Duration.ofSeconds(12));

        assertThat(traffic.takeWorst()).isBetween(usual, DIVERTED);
        assertThat(new Operator(world, "east").health().problems()).isEmpty();
        cut.mend();
        world.run(Duration.ofSeconds(8));
        assertThat(traffic.takeWorst()).isLessThan(DIVERTED);
        world.run(Duration.ofSeconds(2));
        assertThat(traffic.takeWorst()).as("direct again").isLessThan(usual.plusMillis(20));
        traffic.finish();
    }

    @Test
    void aDiversionOutlivesTheNodesThatItGoesThrough() {
        World world = World.plan().start();
        Traffic traffic = new Traffic(world);
        world.network().partition(hosts(world, "east"), hosts(world, "west"));
        for (SimulatedNode middle : world.nodesIn("south")) {
            world.run(Duration.ofSeconds(6));
            middle.pause();
            world.run(Duration.ofSeconds(8));
            middle.resume();
        }

        traffic.finish();
        assertThat(traffic.takeWorst()).isLessThan(Duration.ofSeconds(7));
    }

    @Test
    void aCutInOneDirectionIsGoneRoundToo() {
        World world = World.plan().start();
        Traffic traffic = new Traffic(world);
        for (Host from : hosts(world, "east")) {
            hosts(world, "west").forEach(to -> world.network().freeze(from, to));
        }
        world.run(Duration.ofSeconds(10));

        traffic.finish();
        assertThat(traffic.takeWorst()).isLessThan(Duration.ofSeconds(4));
    }

    @ParameterizedTest
    @CsvSource({"false, east-0", "false, west-1", "false, south-2", "true, east-0", "true, west-1"})
    void callsGoOnWhileANodeReachesOnlyItsOwnRegion(boolean isSpread, String name) {
        World world = (isSpread ? World.plan().spreadReplicas() : World.plan()).start();
        Traffic traffic = new Traffic(world);
        Host victim = world.node(name).host();
        List<Host> distant = world.hosts().stream()
                .filter(host -> !host.region().equals(victim.region()))
                .toList();

        world.network().partition(List.of(victim), distant);
        assertCallsGoRound(world, traffic);
        assertThat(new Operator(world, "east").health().problems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false"})
    void callsGoOnWhileTwoNodesOfARegionLoseEachOther(int regions, boolean isOneWay) {
        World world = (regions == 1
                        ? World.plan().regions("east")
                        : World.plan().spreadReplicas().nodesPerRegion(2))
                .start();
        Traffic traffic = Traffic.movable(world, 4, vat -> vat % 2);
        List<Host> one = List.of(world.leaderOf(0).host());
        List<Host> other = List.of(world.leaderOf(1).host());

        var _ = isOneWay ? world.network().block(one, other) : world.network().partition(one, other);
        assertCallsGoRound(world, traffic);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoneCallGoesRoundACutBehindTheFollowerThatReleasesIt(boolean isOneWay) {
        World world = World.plan().spreadReplicas().start();
        Client client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        Traffic.Tally tally = client.await(Traffic.create(client, "tally", 4));
        world.run(Duration.ofSeconds(5));
        List<Host> follower = List.of(world.node("west-0").host());
        List<Host> target = List.of(world.leaderOf(4).host());

        var _ = isOneWay
                ? world.network().block(follower, target)
                : world.network().partition(follower, target);
        long startNanos = world.nowNanos();
        assertThat(client.await(tally.count(1))).isOne();
        assertThat(Duration.ofNanos(world.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void aStaggeredRestartMakesFewDials() {
        assertAStaggeredRestartMakesFewDials(World.plan().mapOfThree());
    }

    @Test
    @ExpectedToFail(value = "Each node dials 35 times", withExceptions = AssertionError.class)
    void aStaggeredRestartMakesFewDialsWithSixKeepers() {
        assertAStaggeredRestartMakesFewDials(World.plan());
    }

    private static void assertAStaggeredRestartMakesFewDials(Plan plan) {
        World world = plan.nodesPerRegion(30).start();
        world.losePower();
        long before = dials(world);
        world.nodes()
                .forEach(node -> world.after(Duration.ofMillis(world.random().nextInt(30_000)), node::restart));
        world.run(Duration.ofSeconds(40));

        assertThat((dials(world) - before) / world.nodes().size()).isLessThan(30);
    }

    private static long dials(World world) {
        return world.nodes().stream().mapToLong(node -> node.host().dials()).sum();
    }

    private static void assertCallsGoRound(World world, Traffic traffic) {
        world.run(Duration.ofSeconds(5));
        assertThat(traffic.takeWorst()).isLessThan(Duration.ofSeconds(3));
        world.run(Duration.ofSeconds(15));
        traffic.finish();
        assertThat(traffic.takeWorst()).isLessThan(DIVERTED);
    }

    private static List<Host> hosts(World world, String region) {
        return world.nodesIn(region).stream().map(SimulatedNode::host).toList();
    }
}
