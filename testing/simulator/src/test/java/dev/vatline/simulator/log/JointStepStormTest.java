package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.raft.Members;
import dev.vatline.oracle.Ablation;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Seeded runs of {@link GateStorm#runJointStep}. Set {@code -Djoint.seeds=FROM-TO} for more. */
final class JointStepStormTest {
    /** Runs a seed, and says what went wrong or nothing. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            try {
                GateStorm.ofThreeThatGrow(seed).runJointStep();
                return "";
            } catch (RuntimeException | AssertionError e) {
                return "seed " + seed + ": " + e;
            }
        }
    }

    @Test
    void noCommitIsLostAndTheGroupReachesSix() {
        String[] range = System.getProperty("joint.seeds", "0-100").split("-", -1);
        List<String> symptoms = LongStream.range(Long.parseLong(range[0]), Long.parseLong(range[1]))
                .parallel()
                .mapToObj(new Symptom())
                .filter(symptom -> !symptom.isEmpty())
                .toList();
        assertThat(symptoms).isEmpty();
    }

    @Test
    void growthWithoutTheOldMajorityWouldBeFound() throws ReflectiveOperationException {
        Ablation never = new Ablation(
                Members.class.getName(),
                "needsOldMajority",
                code -> code.iconst_0().ireturn());

        assertThat(LongStream.range(0, 2000)
                        .mapToObj(never.copyOf(Symptom.class))
                        .anyMatch(symptom -> symptom.contains("keeps batch")
                                || symptom.contains("is on the branch of")
                                || symptom.contains("a commit is lost")))
                .isTrue();
    }
}
