package dev.vatline.simulator.log;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.raft.HardState;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Persistence;
import dev.vatline.log.raft.Raft;
import dev.vatline.oracle.Ablation;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeded runs of the log's storms on groups of six. Set {@code -Dsix.seeds=FROM-TO} for more. */
final class SixReplicasStormTest {
    private static final int KINDS = 8;
    private static final String[] LOSSES = {"a commit is lost", "keeps batch", "is on the branch of"};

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

    @Test
    void aGroupThatHasGrownIsNotCalledHealthyBeforeItsVotesAreFixed() {
        assertThat(new Symptom().apply(5_037_597)).isEmpty();
    }

    @Test
    void aSilentVoterThatLosesItsVoteWouldBeFound() throws ReflectiveOperationException {
        assertThat(firstSymptom(always("MembershipChanger", "mayDropVoter", 1))).contains("a fixed group has 6 votes");
    }

    @Test
    void aMoveThroughSevenVotesWouldBeFound() throws ReflectiveOperationException {
        assertThat(firstSymptom(always("MembershipChanger", "sharesVote", 0))).contains("a fixed group has 6 votes");
    }

    @Test
    void growthWithoutTheOldMajorityWouldBeFound() throws ReflectiveOperationException {
        assertThat(firstSymptom(always("raft.Members", "needsOldMajority", 0))).containsAnyOf(LOSSES);
    }

    @Test
    void aSecondVoteForOneMemberWouldBeFound() throws ReflectiveOperationException {
        ClassDesc raft = ClassDesc.of(Raft.class.getName());
        ClassDesc disk = ClassDesc.of(Persistence.class.getName());
        ClassDesc request = ClassDesc.of(Message.VoteRequest.class.getName());
        Ablation fault = new Ablation(
                Raft.class.getName(),
                "answerVote",
                code -> code.aload(0)
                        .getfield(raft, "disk", disk)
                        .iload(1)
                        .invokestatic(
                                ClassDesc.of(Revote.class.getName()), "allow", MethodTypeDesc.of(CD_void, disk, CD_int))
                        .aload(0)
                        .iload(1)
                        .aload(2)
                        .invokevirtual(raft, Ablation.ORIGINAL, MethodTypeDesc.of(CD_void, CD_int, request))
                        .return_());

        assertThat(firstSymptom(fault)).containsAnyOf(LOSSES);
    }

    @ParameterizedTest
    @CsvSource({"ReleaseSender, isSynced", "ReleaseSender, isMajorityWith", "ReleaseReceiver, isLastStop"})
    void aReleaseOnFewerThanFourCopiesWouldBeFound(String type, String rule) throws ReflectiveOperationException {
        assertThat(firstSymptom(always("release." + type, rule, 1))).containsAnyOf(LOSSES);
    }

    /** Frees the vote that a member already has. */
    public static final class Revote {
        public static void allow(Persistence disk, int member) {
            HardState state = disk.hardState();
            if (state.vote() == member) {
                disk.setHardState(new HardState(state.term(), Raft.NOBODY, state.isImpaired()));
            }
        }
    }

    private static Ablation always(String type, String method, int result) {
        return new Ablation(
                "dev.vatline.log." + type,
                method,
                code -> code.loadConstant(result).ireturn());
    }

    private static String firstSymptom(Ablation fault) throws ReflectiveOperationException {
        return LongStream.range(0, 3000)
                .filter(seed -> seed % KINDS > 2)
                .mapToObj(fault.copyOf(Symptom.class))
                .filter(symptom -> !symptom.isEmpty())
                .findFirst()
                .orElse("none");
    }
}
