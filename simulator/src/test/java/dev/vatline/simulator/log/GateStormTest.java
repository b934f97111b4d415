package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Seeded runs of {@link GateStorm}. Set {@code -Dgate.seeds=FROM-TO} for more. */
final class GateStormTest {
    /** Runs a seed, and says what went wrong or nothing. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            try {
                new GateStorm(seed).run();
                return "";
            } catch (RuntimeException | AssertionError e) {
                return "seed " + seed + ": " + e;
            }
        }
    }

    @Test
    void noCommitIsLostAndNoOperatorIsNeeded() {
        String[] range = System.getProperty("gate.seeds", "0-300").split("-", -1);
        List<String> symptoms = LongStream.range(Long.parseLong(range[0]), Long.parseLong(range[1]))
                .parallel()
                .mapToObj(new Symptom())
                .filter(symptom -> !symptom.isEmpty())
                .toList();
        assertThat(symptoms).isEmpty();
    }
}
