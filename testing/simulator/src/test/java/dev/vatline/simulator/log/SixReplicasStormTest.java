package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeded runs of the log's storms on groups of six. Set {@code -Dsix.seeds=FROM-TO} for more. */
final class SixReplicasStormTest {
    private static final int KINDS = 8;

    /** Runs a seed, and says what went wrong or nothing. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            try {
                switch ((int) (seed % KINDS)) {
                    case 0 -> Storm.ofSix(seed / KINDS).run();
                    case 1 -> GateStorm.ofSix(seed / KINDS).run();
                    case 2 -> GateStorm.ofSix(seed / KINDS).runWithOperators();
                    default -> new SixStorm(seed).run();
                }
                return "";
            } catch (RuntimeException | AssertionError e) {
                return "seed " + seed + ": " + e;
            }
        }
    }

    @Test
    void noCommitIsLostAndTheGroupRecovers() {
        String[] range = System.getProperty("six.seeds", "0-160").split("-", -1);
        List<String> symptoms = LongStream.range(Long.parseLong(range[0]), Long.parseLong(range[1]))
                .parallel()
                .mapToObj(new Symptom())
                .filter(symptom -> !symptom.isEmpty())
                .toList();
        assertThat(symptoms).isEmpty();
    }
}
