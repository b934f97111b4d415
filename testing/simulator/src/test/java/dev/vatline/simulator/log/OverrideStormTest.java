package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.rejoin.OverrideQuorum;
import dev.vatline.oracle.Ablation;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeded runs of {@link GateStorm#runWithOperators}. Set {@code -Doverride.seeds=FROM-TO} for more. */
final class OverrideStormTest {
    /** Runs a seed, and says what went wrong or nothing. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            try {
                new GateStorm(seed).runWithOperators();
                return "";
            } catch (RuntimeException | AssertionError e) {
                return "seed " + seed + ": " + e;
            }
        }
    }

    @Test
    void neitherGrowthNorAnAllowedOverrideLosesACommit() {
        String[] range = System.getProperty("override.seeds", "0-150").split("-", -1);
        List<String> symptoms = LongStream.range(Long.parseLong(range[0]), Long.parseLong(range[1]))
                .parallel()
                .mapToObj(new Symptom())
                .filter(symptom -> !symptom.isEmpty())
                .toList();
        assertThat(symptoms).isEmpty();
    }

    @Test
    void aFormerVoterIsNotLeftToElectAnAbsentMemberThatReturns() {
        assertThat(new Symptom().apply(710_028_906)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "the others back no lesser log until their override lapses",
            withExceptions = AssertionError.class)
    void aGroupGoesOnThoughItsBestLogIsOnALearnerThatMissedTheOverride() {
        assertThat(new Symptom().apply(740_002_649)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"holdsEveryCommit", "hasMost"})
    void anOverrideWithoutARuleWouldBeFound(String rule) throws ReflectiveOperationException {
        Ablation always = new Ablation(
                OverrideQuorum.class.getName(), rule, code -> code.iconst_1().ireturn());

        assertThat(LongStream.range(0, 2000)
                        .mapToObj(always.copyOf(Symptom.class))
                        .anyMatch(symptom -> symptom.contains("keeps batch")
                                || symptom.contains("is on the branch of")
                                || symptom.contains("a commit is lost")))
                .isTrue();
    }
}
