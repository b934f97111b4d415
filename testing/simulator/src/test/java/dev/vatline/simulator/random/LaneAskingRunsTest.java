package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import dev.vatline.simulator.Fault;
import dev.vatline.simulator.World;
import java.lang.classfile.CodeBuilder;
import java.time.Duration;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The random runs' callers that keep no lane, on their own, and the proof that they notice a missing rule. */
@Tag("long")
class LaneAskingRunsTest {
    private static final int SEEDS = 80;

    /** Runs a seed, also inside a copy of the project. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            World world = World.plan()
                    .programs(Symptom.class.getClassLoader())
                    .seed(seed)
                    .regions("east")
                    .nodesPerRegion(3)
                    .start();
            var traffic = new LaneAskingTraffic(world, seed, world.client("east"), UnaryOperator.identity());
            var _ = world.injectFaults(Set.of(Fault.CRASH, Fault.RESET, Fault.PAUSE), Duration.ofSeconds(3));
            traffic.start();
            world.run(Duration.ofSeconds(5));
            world.heal();
            try {
                traffic.finish();
                return "";
            } catch (AssertionError broken) {
                return String.valueOf(broken.getMessage());
            }
        }
    }

    @Test
    void everyPromiseHolds() {
        assertThat(LongStream.rangeClosed(1, SEEDS / 2).mapToObj(new Symptom())).containsOnly("");
    }

    @ParameterizedTest
    @CsvSource({
        "runtime.vat.TurnLanes, holdPassed, overtook Call[caller=asker",
        "kernel.order.Labels, setBreak, in the place of",
        "client.Lanes$Lane, review, in the place of"
    })
    void theRunsFailWithout(String className, String method, String symptom) throws ReflectiveOperationException {
        LongFunction<String> without =
                new Ablation("dev.vatline." + className, method, CodeBuilder::return_).copyOf(Symptom.class);

        assertThat(LongStream.rangeClosed(1, SEEDS).mapToObj(without).anyMatch(it -> it.contains(symptom)))
                .isTrue();
    }
}
