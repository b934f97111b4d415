package dev.vatline.simulator.placement;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.simulator.Plan;
import dev.vatline.simulator.SimulatedNode;
import dev.vatline.simulator.World;
import dev.vatline.simulator.machine.Costs;
import dev.vatline.simulator.node.Operator;
import dev.vatline.simulator.node.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The balancer relieves what is short of time, and gives nothing to it. */
@Tag("long")
class ReliefTest {
    private static final Duration GAP = ofMillis(20);
    private static final Duration TURN = ofMillis(1);

    @Test
    void aNodeThatWasRelievedGetsNoWorkForFiveMinutesThoughEveryNodeRestarts() {
        World world = World.plan()
                .regions("east")
                .nodesPerRegion(4)
                .costs(Costs.TWO_CORES)
                .turnTimes(_ -> ofMillis(3))
                .start();
        Operator operator = new Operator(world, "east");
        Traffic traffic = new Traffic(world);
        world.run(ofSeconds(25));
        SimulatedNode slow = world.node("east-3");
        slow.host().processor().setShare(0.25);
        world.run(ofSeconds(15));
        slow.host().processor().setShare(1);
        traffic.finish();
        assertThat(operator.health().moves()).anyMatch(move -> move.from().equals(slow.name()));

        world.nodes().forEach(SimulatedNode::crash);
        world.nodes().forEach(SimulatedNode::restart);
        world.run(ofSeconds(270));
        assertThat(operator.health().moves()).noneMatch(move -> move.to().equals(slow.name()));

        world.run(ofSeconds(40));
        assertThat(slow.drivers()).hasSize(1);
    }

    @Test
    void noFollowerIsCopiedOffANodeForTheLoadOfAnotherThread() {
        World world = fourCores().start();
        Operator operator = new Operator(world, "east");
        Traffic traffic = new Traffic(world);
        var _ = new Fan(world, 0, 70);
        world.run(ofSeconds(45));

        assertThat(operator.health().moves()).isEmpty();
        traffic.finish();
    }

    @Test
    void aKernelThatAPopularVatPutsBehindGivesItsOtherVatsAwayAndCatchesUp() {
        World world = fourCores().start();
        Operator operator = new Operator(world, "east");
        Traffic traffic = Traffic.movable(world, 60, vat -> vat % 3);
        world.run(ofSeconds(25));
        Fan fan = new Fan(world, 0, 70);

        world.run(ofSeconds(4));
        assertThat(fan.lag()).isGreaterThan(ofMillis(800));
        world.run(ofSeconds(16));

        assertThat(fan.lag()).isLessThan(ofMillis(200));
        assertThat(operator.health().moves()).anyMatch(move -> move.reason().startsWith("work had waited for"));
        traffic.finish();
    }

    @Test
    void aRetiredKernelsHeirIsNotTheBusiestOfItsRegion() {
        World world = fourCores().start();
        var _ = new Fan(world, 0, 70);
        world.run(ofSeconds(20));

        Operator operator = new Operator(world, "east");
        assertThat(operator.health().coresOf(0)).isBetween(0.6, 0.8);
        assertThat(operator.health().coresOf(1)).isLessThan(0.01);

        operator.amend(new MetadataChange.Retire(List.of(2), ""));

        world.runUntil(() -> world.map().isReplaced(2));
        assertThat(world.map().destinationOf(2)).isEqualTo(1);
    }

    private static Plan fourCores() {
        return World.plan()
                .nodesPerRegion(3)
                .spreadReplicas()
                .separateFollowers(true)
                .costs(new Costs(4, 50_000, 15_000, 2_000, 60, 3_000_000, 35_000))
                .turnTimes(_ -> TURN);
    }

    /** Calls one placed vat, at a rate that nothing slows. */
    private static final class Fan {
        private final World world;
        private final Client client;
        private final Traffic.Tally popular;
        private final int percentOfALoop;
        private long calls;
        private long lagNanos;

        Fan(World world, int kernel, int percentOfALoop) {
            this.world = world;
            this.percentOfALoop = percentOfALoop;
            client = world.clientProcess("fan", "east", options -> options.onKernel(kernel))
                    .client();
            popular = client.await(Traffic.create(client, "popular", kernel));
            call();
        }

        /** How long the last call that was answered took. */
        Duration lag() {
            return Duration.ofNanos(lagNanos);
        }

        private void call() {
            long startNanos = world.nowNanos();
            for (long left = GAP.dividedBy(TURN) * percentOfALoop / 100; left > 0; left--) {
                var _ = client.future(popular.count(++calls)).thenRun(() -> lagNanos = world.nowNanos() - startNanos);
            }
            world.after(GAP, this::call);
        }
    }
}
