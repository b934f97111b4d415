package dev.vatline.simulator.log;

import static java.lang.constant.ConstantDescs.CD_Integer;
import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Message;
import dev.vatline.log.rejoin.RejoinCheck;
import dev.vatline.oracle.Ablation;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void noCommitIsLostAndTheGroupRecovers() {
        String[] range = System.getProperty("gate.seeds", "0-150").split("-", -1);
        List<String> symptoms = LongStream.range(Long.parseLong(range[0]), Long.parseLong(range[1]))
                .parallel()
                .mapToObj(new Symptom())
                .filter(symptom -> !symptom.isEmpty())
                .toList();
        assertThat(symptoms).isEmpty();
    }

    @Test
    void aVoterThatGetsASnapshotOfAnOlderTermDoesNotWaitAtTheGate() {
        assertThat(new Symptom().apply(61_092_868)).isEmpty();
    }

    @Test
    void survivorsThatGetSnapshotsOfAnOlderTermNeedNoSecondOverride() {
        assertThat(new Symptom().apply(720_016_572)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"areMembersCurrent, 1", "isImpairedUnderNewerMap, 0"})
    void aGateWithoutARuleWouldBeFound(String rule, int always) throws ReflectiveOperationException {
        Ablation fault = new Ablation(
                RejoinCheck.class.getName(),
                rule,
                code -> code.loadConstant(always).ireturn());

        assertThat(LongStream.range(0, 2000)
                        .mapToObj(fault.copyOf(Symptom.class))
                        .anyMatch(symptom -> symptom.contains("a commit is lost")))
                .isTrue();
    }

    @Test
    void aFloorFromOnlyTheVotersOfTheBestLogWouldBeFound() throws ReflectiveOperationException {
        ClassDesc answers = ClassDesc.of("dev.vatline.log.rejoin.Answers");
        ClassDesc answer = ClassDesc.of(Message.Answer.class.getName());
        ClassDesc members = ClassDesc.of(Members.class.getName());
        Ablation fault = new Ablation(
                "dev.vatline.log.rejoin.Answers",
                "isElectable",
                code -> code.aload(0)
                        .invokevirtual(answers, "best", MethodTypeDesc.of(answer))
                        .invokevirtual(answer, "members", MethodTypeDesc.of(members))
                        .invokevirtual(members, "voters", MethodTypeDesc.of(CD_List))
                        .iload(1)
                        .invokestatic(CD_Integer, "valueOf", MethodTypeDesc.of(CD_Integer, CD_int))
                        .invokeinterface(CD_List, "contains", MethodTypeDesc.of(CD_boolean, CD_Object))
                        .ireturn());

        assertThat(LongStream.range(0, 1000)
                        .map(nth -> 5 * nth + 1)
                        .mapToObj(fault.copyOf(Symptom.class))
                        .anyMatch(
                                symptom -> symptom.contains("keeps batch") || symptom.contains("is on the branch of")))
                .isTrue();
    }
}
