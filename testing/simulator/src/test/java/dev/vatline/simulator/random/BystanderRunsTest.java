package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.simulator.SimulationFailure;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What needs nothing that is cut off or paused goes on meanwhile. */
@Tag("long")
class BystanderRunsTest {
    /** {@code -Dseeds=N} runs more. */
    private static final int SEEDS = Integer.getInteger("seeds", 32);

    /** Runs a seed. */
    private static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            try {
                BystanderRun.play(seed);
                return "";
            } catch (SimulationFailure failure) {
                return String.valueOf(failure.getMessage());
            }
        }
    }

    @Test
    void bystandersGoOnWhileAKernelIsCutOffOrVatsArePaused() {
        assertThat(LongStream.rangeClosed(1, SEEDS).parallel().mapToObj(new Symptom()))
                .containsOnly("");
    }
}
