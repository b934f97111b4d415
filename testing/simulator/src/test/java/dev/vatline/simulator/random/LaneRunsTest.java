package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.lang.classfile.CodeBuilder;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random runs with callers that hold several references to a lane that breaks, and the proof that they notice a missing rule. */
class LaneRunsTest {
    private static final int SEEDS = 90;
    private static final int RAISES = 20;

    /** Runs a seed inside a copy of the project. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return run(seed).symptom();
        }
    }

    /** The same, among the runs that raise the cluster's version. */
    public static final class SymptomOfRaise implements LongFunction<String> {
        @Override
        public String apply(long index) {
            return runWithRaise(index).symptom();
        }
    }

    @Test
    void everyPromiseHolds() {
        Tally tally = Tally.of(1, SEEDS, Runtime.getRuntime().availableProcessors(), LaneRunsTest::run, _ -> {});
        assertThat(tally.examples()).isEmpty();
    }

    @Test
    void everyPromiseHoldsForReferencesFromBeforeTheRaise() {
        Tally tally =
                Tally.of(1, RAISES, Runtime.getRuntime().availableProcessors(), LaneRunsTest::runWithRaise, _ -> {});
        assertThat(tally.examples()).isEmpty();
    }

    @Test
    void theRunsFailIfTheRaiseLeavesOldReferencesWithoutKin() throws ReflectiveOperationException {
        LongFunction<String> without = new Ablation("dev.vatline.kernel.order.KinSweep", "learn", CodeBuilder::return_)
                .copyOf(SymptomOfRaise.class);
        assertThat(LongStream.rangeClosed(1, RAISES)
                        .mapToObj(without)
                        .anyMatch(it -> it.contains("a lane broke its promise")))
                .isTrue();
    }

    @Test
    void theRunsFailIfAReferenceDoesNotFollowItsKin() throws ReflectiveOperationException {
        assertCaught("kernel.order.Kin", "takeFence", CodeBuilder::return_, "overtook");
    }

    @Test
    void theRunsFailIfEachLaneObjectHasItsOwnReceipts() throws ReflectiveOperationException {
        assertCaught("kernel.vat.TurnView", "labelled", code -> code.lconst_0().lreturn(), "overtook");
    }

    @Test
    void theRunsFailIfARefusalBreaksOnlyOneReference() throws ReflectiveOperationException {
        assertCaught("runtime.service.RefusedCallers", "add", CodeBuilder::return_, "in the place of");
    }

    @Test
    void theRunsFailIfARefusalBreaksOtherCallersReferences() throws ReflectiveOperationException {
        assertCaught("kernel.frame.Sender", "vat", code -> code.lconst_1().lreturn(), "a bystander's lane");
    }

    private static void assertCaught(String className, String method, Consumer<CodeBuilder> body, String symptom)
            throws ReflectiveOperationException {
        LongFunction<String> without = new Ablation("dev.vatline." + className, method, body).copyOf(Symptom.class);
        assertThat(LongStream.rangeClosed(1, SEEDS).mapToObj(without).anyMatch(it -> it.contains(symptom)))
                .isTrue();
    }

    private static Verdict runWithRaise(long index) {
        return RandomRun.of(LongStream.iterate(1, seed -> seed + 1)
                .mapToObj(seed -> Setting.of(seed, OptionalInt.empty()).withLanes())
                .filter(setting -> setting.chores().containsAll(List.of(Chore.RAISE, Chore.BREAK_LANES)))
                .skip(index - 1)
                .findFirst()
                .orElseThrow());
    }

    private static Verdict run(long seed) {
        return RandomRun.of(Setting.of(seed, OptionalInt.empty()).withLanes());
    }
}
