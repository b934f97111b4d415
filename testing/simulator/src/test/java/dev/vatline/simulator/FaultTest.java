package dev.vatline.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.LogTuning;
import dev.vatline.node.Tuning;
import java.time.Duration;
import java.util.EnumSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each fault alone and all together, against payments that must run exactly once. */
class FaultTest {
    @ParameterizedTest
    @EnumSource
    void paymentsSurvive(Fault fault) {
        World world =
                World.plan().regions("east", "west").logTuning(LogTuning.TINY).start();
        Payments payments = new Payments(world);

        FaultSchedule faults = world.injectFaults(EnumSet.of(fault), Duration.ofSeconds(1));
        payments.flow(Duration.ofSeconds(20));
        world.heal();

        payments.verify();
        assertThat(faults.count(fault)).isPositive();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void paymentsSurviveEverythingAtOnce(long seed) {
        storm(seed);
    }

    /** {@code -Dseeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 24));
    }

    /** Returns the fingerprint of the run. */
    static long storm(long seed) {
        Plan plan = World.plan()
                .seed(seed)
                .logTuning(LogTuning.TINY)
                .tuning(seed % 3 == 0 ? Tuning.DEFAULT.withDeadAfterMillis(7_000) : Tuning.DEFAULT);
        World world = (switch ((int) (seed % 4)) {
                    case 0 -> plan.nodesPerRegion(1).replicas(1);
                    case 1 -> plan.regions("east", "west");
                    case 2 -> plan.nodesPerRegion(1).spreadReplicas();
                    default -> plan.regions("east").nodesPerRegion(4).kernelsPerNode(2);
                })
                .start();
        Payments payments = new Payments(world);

        world.injectFaults(EnumSet.allOf(Fault.class), Duration.ofMillis(700));
        payments.flow(Duration.ofSeconds(20));
        world.heal();

        payments.verify();
        world.runUntil(() -> world.nodes().stream().allMatch(SimulatedNode::hasCaughtUp));
        return world.trace().fingerprint();
    }
}
