package dev.vatline.simulator;

import dev.vatline.log.LogTuning;
import dev.vatline.node.Tuning;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs that are long enough for thousands of commits and for dead nodes to be replaced, on slow disks. Each leaves some
 * faults out, so that the others get further than they would among them all.
 */
class LongStormTest {
    /** {@code -Dseeds=N} runs more. */
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void paymentsSurviveAndEveryReplicaRecovers(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Plan plan = World.plan()
                .seed(seed)
                .logTuning(LogTuning.TINY)
                .tuning(Tuning.DEFAULT
                        .withRunningAhead(true)
                        .withDeadAfterMillis(random.nextBoolean() ? 7_000 : 60_000))
                .syncTimes(Duration.ZERO, Duration.ofMillis(random.nextInt(1, 40)));
        Plan placed = switch (random.nextInt(4)) {
            case 0 -> plan.nodesPerRegion(2).spreadReplicas();
            case 1 -> plan.regions("east").nodesPerRegion(5);
            case 2 -> plan.regions("east", "west").nodesPerRegion(4);
            default -> plan.regions("east").kernelsPerNode(2);
        };
        World world = placed.start();
        Payments payments = new Payments(world);
        Set<Fault> faults = EnumSet.allOf(Fault.class);
        faults.removeIf(_ -> random.nextInt(3) == 0);

        world.injectFaults(faults, Duration.ofMillis(random.nextInt(150, 1_500)));
        payments.flow(Duration.ofSeconds(45));
        world.heal();

        payments.verify();
        world.runUntil(() -> world.nodes().stream()
                .flatMap(SimulatedNode::troubles)
                .findAny()
                .isEmpty());
    }
}
