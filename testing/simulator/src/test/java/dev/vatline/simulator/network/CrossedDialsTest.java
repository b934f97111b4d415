package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.node.Traffic;
import dev.vatline.simulator.node.Traffic.Tally;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes dial each other at once, over a link so slow that each takes its own dial for a stale one. */
class CrossedDialsTest {
    @ParameterizedTest
    @ValueSource(ints = {250, 400, 600, 900, 1200})
    void callsGetThroughAfterBothRestart(int delayMillis) {
        World world = World.plan()
                .regions("east", "west")
                .nodesPerRegion(1)
                .replicas(1)
                .start();
        Client eastern = world.client("east");
        Client western = world.client("west");
        Tally inWest = eastern.await(Traffic.create(eastern, "in-west", 1));
        Tally inEast = western.await(Traffic.create(western, "in-east", 0));
        SimulatedNode east = world.node("east-0");
        SimulatedNode west = world.node("west-0");
        world.network().setDelay(east.host(), west.host(), Duration.ofMillis(delayMillis));
        world.network().setDelay(west.host(), east.host(), Duration.ofMillis(delayMillis));
        Promise<Long> westward = inWest.count(1);
        Promise<Long> eastward = inEast.count(1);
        world.run(Duration.ofMillis(100));

        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().forEach(SimulatedNode::restart);

        assertThat(world.runUntil(() -> westward.isSettled() && eastward.isSettled(), Duration.ofSeconds(25)))
                .isTrue();
        assertThat(eastern.await(westward)).isOne();
        assertThat(western.await(eastward)).isOne();
    }
}
