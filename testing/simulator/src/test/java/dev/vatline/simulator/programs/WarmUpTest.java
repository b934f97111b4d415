package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.client.Client;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.FrontDesk;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Here a node takes five seconds to load a program, so any call that meets a cold leader shows. */
class WarmUpTest {
    private static final Duration PROMPT = Duration.ofMillis(300);

    private final World world =
            World.plan().regions("east").loadTime(Duration.ofSeconds(5)).start();
    private final Client client = world.client("east");
    private Till till;
    private long total;

    @BeforeEach
    void deploy() {
        client.await(client.frontDesk().deploy("shop", ShopJars.FIRST, FrontDesk.Intent.DEPLOY, Optional.empty()));
        till = client.await(client.create(
                "a", Till.class, Blueprint.of("Shop").fromProgram("shop").onKernel(0)));
    }

    @Test
    void aRestartedNodeLoadsItsProgramsBeforeItLeadsAgainAndSaysSo() {
        SimulatedNode node = restartWhileInUse();
        assertThat(problems()).containsExactly("kernel 0 on " + node.name() + " is warming up");
        assertThat(slowestCallIn(8)).isLessThan(PROMPT);
        assertThat(problems()).isEmpty();
        assertThat(world.leaderOf(0)).isEqualTo(node);
    }

    @Test
    void aColdNodeStillVotes() {
        restartWhileInUse();
        world.leaderOf(0).crash();
        world.run(Duration.ofSeconds(1));
        assertThat(world.nodes())
                .anyMatch(node ->
                        node.replicas().stream().anyMatch(replica -> replica.group() == 0 && replica.isServing()));
    }

    @Test
    void aLeaderThatStopsChoosesTheWarmFollower() {
        restartWhileInUse();
        world.leaderOf(0).stop();
        assertThat(slowestCallIn(2)).isLessThan(PROMPT);
    }

    @Test
    void theFollowersOfABusyKernelHaveItsProgramsLoaded() {
        slowestCallIn(30);
        world.leaderOf(0).crash();
        assertThat(slowestCallIn(2)).isLessThan(PROMPT);
    }

    @Test
    void anIdleClusterThatRestartsWaitsForNoWarming() {
        world.losePower();
        world.heal();
        world.run(Duration.ofSeconds(4));
        assertThat(problems()).isEmpty();
    }

    private SimulatedNode restartWhileInUse() {
        slowestCallIn(30);
        SimulatedNode node = world.leaderOf(0);
        node.stop();
        slowestCallIn(2);
        node.restart();
        slowestCallIn(2);
        return node;
    }

    private Duration slowestCallIn(int seconds) {
        long worstNanos = 0;
        for (int call = 0; call < 10 * seconds; call++) {
            long startNanos = world.nowNanos();
            assertThat(client.await(till.add(1))).isEqualTo(++total);
            worstNanos = Math.max(worstNanos, world.nowNanos() - startNanos);
            world.run(Duration.ofMillis(100));
        }
        return Duration.ofNanos(worstNanos);
    }

    private List<String> problems() {
        return new Health(
                        (AdminReply.Reports) world.await(world.operator("east").ask(new AdminRequest.Status())))
                .problems();
    }
}
