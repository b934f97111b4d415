package dev.vatline.simulator.placement;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A spread kernel's turns take 5 ms, so it rests between them however many wait. */
class HeavyTurnsTest {
    private final Plan plan = World.plan()
            .nodesPerRegion(1)
            .spreadReplicas()
            .separateFollowers(true)
            .costs(new Costs(4, 50_000, 15_000, 2_000, 60, 3_000_000, 35_000))
            .turnTimes(_ -> ofMillis(5));
    private World world;
    private Client client;
    private Traffic.Tally tally;
    private long calls;
    private long lagNanos;

    @Test
    void aStarvedLeaderThatFallsBehindIsRelieved() {
        SimulatedNode home = settledLeader();
        home.host().processor().contend(0.6);

        callEvery(ofMillis(13), ofSeconds(6));
        assertThat(world.leaderOf(0)).isNotEqualTo(home);

        assertThat(callEvery(ofMillis(13), ofSeconds(20))).isLessThan(ofMillis(450));
    }

    @Test
    void aStarvedLeaderThatKeepsUpKeepsItsLead() {
        SimulatedNode home = settledLeader();
        home.host().processor().contend(0.6);

        assertThat(callEvery(ofMillis(30), ofSeconds(10))).isLessThan(ofMillis(450));
        assertThat(world.leaderOf(0)).isEqualTo(home);
    }

    @Test
    void aHealthyLeaderKeepsItsLeadHoweverFarBehind() {
        SimulatedNode home = settledLeader();

        assertThat(callEvery(ofMillis(4), ofSeconds(10))).isGreaterThan(ofSeconds(2));
        assertThat(world.leaderOf(0)).isEqualTo(home);
    }

    @Test
    void theBalancerRelievesASomewhatSlowerMachineWhoseKernelIsBehind() {
        plan.nodesPerRegion(3);
        SimulatedNode home = settledLeader();
        for (int kernel = 1; kernel < 3; kernel++) {
            keepCalling(client.await(Traffic.create(client, "light-" + kernel, kernel)), 1);
        }
        home.host().processor().setShare(0.78);

        assertThat(callEvery(ofMillis(12), ofSeconds(2))).isGreaterThan(ofMillis(200));
        callEvery(ofMillis(12), ofSeconds(14));

        assertThat(world.leaderOf(0)).isNotEqualTo(home);
        assertThat(new Operator(world, "east").health().moves())
                .anyMatch(move -> move.reason().startsWith("work had waited for"));
        assertThat(callEvery(ofMillis(12), ofSeconds(15))).isLessThan(ofMillis(450));
    }

    private SimulatedNode settledLeader() {
        world = plan.start();
        client = world.clientProcess("caller", "east", options -> options.onKernel(0))
                .client();
        tally = client.await(Traffic.create(client, "heavy", 0));
        world.run(ofSeconds(15));
        return world.leaderOf(0);
    }

    /** The speed of a node that has never worked is not known. */
    private void keepCalling(Traffic.Tally light, long call) {
        var _ = light.count(call);
        world.after(ofMillis(500), () -> keepCalling(light, call + 1));
    }

    /** Returns how long the last call that was answered took. */
    private Duration callEvery(Duration gap, Duration time) {
        for (long left = time.dividedBy(gap); left > 0; left--) {
            long startNanos = world.nowNanos();
            var _ = client.future(tally.count(++calls)).thenRun(() -> lagNanos = world.nowNanos() - startNanos);
            world.run(gap);
        }
        return Duration.ofNanos(lagNanos);
    }
}
