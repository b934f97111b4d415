package dev.vatline.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    private static List<Host> hosts(World world, String region) {
        return world.nodesIn(region).stream().map(SimulatedNode::host).toList();
    }
}
