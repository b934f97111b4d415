package dev.vatline.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Processor;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** How soon a leader that is silent or slow is replaced, and when it is not. Times here are simulated, so they are exact. */
class SilenceTest {
    private final World world = World.plan().regions("east").start();

    @Test
    void aPausedLeaderCostsItsCallersAndClientsUnderHalfASecond() {
        assertThat(worstCallAfter(SimulatedNode::pause)).isLessThan(Duration.ofMillis(450));
    }

    @Test
    void aLeaderThatLosesPowerCostsUnderHalfASecond() {
        assertThat(worstCallAfter(SimulatedNode::losePower)).isLessThan(Duration.ofMillis(450));
    }

    @Test
    void aKilledLeaderCostsAboutATenthOfASecond() {
        assertThat(worstCallAfter(SimulatedNode::crash)).isLessThan(Duration.ofMillis(120));
    }

    @Test
    void pausesThatGrowLongerCauseNoElection() {
        Traffic traffic = new Traffic(world);
        List<Integer> terms = terms();
        SimulatedNode node = world.leaderOf(0);
        for (int millis = 150; millis < 700; millis += 10) {
            node.pause();
            world.run(Duration.ofMillis(millis));
            node.resume();
            world.run(Duration.ofMillis(500));
        }
        traffic.finish();
        assertThat(terms()).isEqualTo(terms);
    }

    @Test
    void aLeaderAtHalfSpeedHandsOverWithinTwoSecondsAndLeadsAgainOnlyWhenItIsWell() {
        world.run(Duration.ofSeconds(10));
        Traffic traffic = new Traffic(world);
        SimulatedNode node = world.leaderOf(0);
        node.stutter(Duration.ofMillis(10));
        for (int look = 0; look < 10; look++) {
            world.run(Duration.ofSeconds(2));
            assertThat(world.leaderOf(0)).isNotEqualTo(node);
        }
        node.resume();
        traffic.finish();
        new Operator(world, "east").awaitHealthy();
    }

    @Test
    void aSuccessorThatStallsAsItTakesOverGivesNothingBackToTheSlowNode() {
        world.run(Duration.ofSeconds(15));
        SimulatedNode slow = world.leaderOf(0);
        slow.stutter(Duration.ofMillis(10));
        for (int look = 0; look < 30 && world.leaderOf(0).equals(slow); look++) {
            world.run(Duration.ofMillis(100));
        }
        SimulatedNode successor = world.leaderOf(0);
        assertThat(successor).isNotEqualTo(slow);
        List<Integer> terms = terms();

        successor.stutter(Duration.ofMillis(10));
        world.run(Duration.ofMillis(900));
        successor.resume();
        world.run(Duration.ofSeconds(30));

        assertThat(terms()).isEqualTo(terms);
    }

    @Test
    void aLeaderThatStallsIsJudgedOnlyOnceItHasWarmedUp() {
        world.run(Duration.ofSeconds(15));
        SimulatedNode node = world.leaderOf(0);
        Processor processor = node.host().processor();
        processor.warmUntil(processor.nowNanos() + Duration.ofSeconds(8).toNanos());
        node.stutter(Duration.ofMillis(10));
        world.run(Duration.ofSeconds(8));
        assertThat(world.leaderOf(0)).isEqualTo(node);
        world.run(Duration.ofSeconds(4));
        assertThat(world.leaderOf(0)).isNotEqualTo(node);
    }

    @Test
    void nodesThatAreAllSlowKeepTheirLeads() {
        world.run(Duration.ofSeconds(15));
        List<Integer> terms = terms();
        world.nodes().forEach(node -> node.stutter(Duration.ofMillis(10)));
        world.run(Duration.ofSeconds(30));
        assertThat(terms()).isEqualTo(terms);
    }

    private static Duration worstCallAfter(Consumer<SimulatedNode> fault) {
        Duration worst = Duration.ZERO;
        for (int seed = 0; seed < 6; seed++) {
            World struck = World.plan().regions("east").seed(seed).start();
            Traffic traffic = new Traffic(struck);
            struck.run(Duration.ofMillis(struck.random().nextInt(500)));
            fault.accept(struck.leaderOf(seed % 3));
            struck.run(Duration.ofSeconds(2));
            traffic.finish();
            worst = Collections.max(List.of(worst, traffic.takeWorst()));
        }
        return worst;
    }

    private List<Integer> terms() {
        return world.nodes().stream()
                .flatMap(node -> node.replicas().stream())
                .map(ReplicaReport::term)
                .toList();
    }
}
