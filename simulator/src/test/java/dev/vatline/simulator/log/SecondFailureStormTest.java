package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeded runs of {@link SecondFailureStorm}. Set {@code -Dsecond.seeds=FROM-TO} for more. */
final class SecondFailureStormTest {
    /** Runs a seed, and says what went wrong or nothing. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            try {
                new SecondFailureStorm(seed).run();
                return "";
            } catch (RuntimeException | AssertionError e) {
                return "seed " + seed + ": " + e;
            }
        }
    }

    @Test
    void twoIntactReplicasGoOnAndNoCommitIsLost() {
        String[] range = System.getProperty("second.seeds", "0-150").split("-", -1);

        assertThat(LongStream.range(Long.parseLong(range[0]), Long.parseLong(range[1]))
                        .parallel()
                        .mapToObj(new Symptom())
                        .filter(symptom -> !symptom.isEmpty()))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"RollCall, needsReserve, 0, never saw more commits"})
    void aWrongRuleWouldBeFound(String type, String rule, int always, String wanted)
            throws ReflectiveOperationException {
        Ablation fault = new Ablation(
                "dev.vatline.log.rejoin." + type,
                rule,
                code -> code.loadConstant(always).ireturn());

        assertThat(LongStream.range(0, 1000)
                        .mapToObj(fault.copyOf(Symptom.class))
                        .anyMatch(symptom -> symptom.contains(wanted)))
                .isTrue();
    }
}
