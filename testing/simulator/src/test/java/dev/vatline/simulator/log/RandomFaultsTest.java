package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import dev.vatline.simulator.consensus.OldFaults;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeded runs of every fault that the log promises to survive. Set {@code -Dlog.seeds=FROM-TO} for more. */
final class RandomFaultsTest {
    /** Runs a seed, and says what went wrong or nothing. */
    public static final class StormSymptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            try {
                new Storm(seed).run();
                return "";
            } catch (RuntimeException | AssertionError e) {
                return "seed " + seed + ": " + e + " at "
                        + List.of(e.getStackTrace()).subList(0, 5);
            }
        }
    }

    @Test
    void noCommitIsLostAndAllReplicasAgree() {
        String[] range = System.getProperty("log.seeds", "0-300").split("-", -1);
        List<String> symptoms = LongStream.range(Long.parseLong(range[0]), Long.parseLong(range[1]))
                .parallel()
                .mapToObj(new StormSymptom())
                .filter(symptom -> !symptom.isEmpty())
                .toList();
        assertThat(symptoms).isEmpty();
    }

    @Test
    void aCommitOnTwoOfFourVotersWouldBeFound() throws ReflectiveOperationException {
        assertThat(firstSymptom(OldFaults.commitsOnTwoOfFour(), LongStream.range(0, 1000)))
                .containsAnyOf("a commit is lost", "keeps batch", "is on the branch of");
    }

    @Test
    void aRestartThatWaitsForADeadMemberWouldBeFound() throws ReflectiveOperationException {
        // In some seeds the restarted member is no longer wanted, and it is the next commit that never comes.
        assertThat(LongStream.range(0, 1000)
                        .mapToObj(OldFaults.waitsForTheDead().copyOf(StormSymptom.class))
                        .anyMatch(symptom -> symptom.contains("beside the dead member")))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"ReleaseSender, isSynced", "ReleaseSender, isMajorityWith", "ReleaseReceiver, isTrusted"})
    void aFollowerThatReleasesWithoutARuleWouldBeFound(String type, String rule) throws ReflectiveOperationException {
        Ablation always = new Ablation(
                "dev.vatline.log.release." + type, rule, code -> code.iconst_1().ireturn());
        assertThat(firstSymptom(always, Storm.spreadSeeds().limit(2000)))
                .containsAnyOf("is on the branch of", "keeps batch");
    }

    @Test
    void aSeedRepeatsExactly() {
        assertThat(new Storm(11).run()).isEqualTo(new Storm(11).run());
    }

    private static String firstSymptom(Ablation fault, LongStream seeds) throws ReflectiveOperationException {
        return seeds.mapToObj(fault.copyOf(StormSymptom.class))
                .filter(symptom -> !symptom.isEmpty())
                .findFirst()
                .orElse("none");
    }
}
