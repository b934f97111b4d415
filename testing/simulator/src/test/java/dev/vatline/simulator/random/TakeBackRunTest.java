package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.lang.classfile.CodeBuilder;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TakeBackRunTest {
    private static final String FINAL_BATCHES = "dev.vatline.log.store.FinalBatches";
    private static final int SEEDS = 400;

    /** Runs a seed inside a copy of the project. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return TakeBackRun.of(seed).failure().orElse("");
        }
    }

    @Test
    void runsThatMeetVoidsSnapshotsAndTheRaisePass() {
        List<TakeBackRun.Outcome> outcomes =
                LongStream.rangeClosed(1, 60).mapToObj(TakeBackRun::of).toList();

        assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome.failure()).isEmpty());
        assertThat(outcomes).flatMap(TakeBackRun.Outcome::events).contains(TakeBackRun.Event.values());
    }

    @Test
    void aFollowerThatAppliesPastTheMarkIsCaught() throws ReflectiveOperationException {
        assertCaught(FINAL_BATCHES, "isFinal", code -> code.iconst_1().ireturn());
    }

    @Test
    void aFollowerThatAppliesVoidBatchesIsCaught() throws ReflectiveOperationException {
        assertCaught(FINAL_BATCHES, "isVoid", code -> code.iconst_0().ireturn());
    }

    @Test
    void aLeaderThatSavesACheckpointPastTheMarkIsCaught() throws ReflectiveOperationException {
        assertCaught(
                "dev.vatline.log.FinalMarks",
                "decidedIndex",
                code -> code.lload(1).lreturn());
    }

    @Test
    void aLeaderThatOverlooksItsInheritedEarlyBatchesIsCaught() throws ReflectiveOperationException {
        assertCaught(
                "dev.vatline.node.ahead.Rollback",
                "lastUndecidedEarly",
                code -> code.lconst_0().lreturn());
    }

    @Test
    void aTentativeBatchBeforeTheRaiseIsCaught() throws ReflectiveOperationException {
        assertCaught(
                "dev.vatline.node.ahead.BatchLog",
                "hasMarks",
                code -> code.iconst_1().ireturn());
    }

    @Test
    void aBatchThatIsFinalWithoutItsIndirectCausesIsCaught() throws ReflectiveOperationException {
        assertCaught("dev.vatline.node.ahead.Causes", "addAll", CodeBuilder::return_);
    }

    @Test
    void aCauseThatCountsBeforeItIsStoredIsCaught() throws ReflectiveOperationException {
        assertCaught(
                "dev.vatline.node.ahead.StoredBatches",
                "has",
                code -> code.iconst_1().ireturn());
    }

    @Test
    void aLeaderThatStartsOverWithoutPuttingRowsBackIsCaught() throws ReflectiveOperationException {
        assertCaught("dev.vatline.log.store.ReplacedRows", "note", CodeBuilder::return_);
    }

    private static void assertCaught(String type, String rule, Consumer<CodeBuilder> body)
            throws ReflectiveOperationException {
        LongFunction<String> symptom = new Ablation(type, rule, body).copyOf(Symptom.class);

        long seed = LongStream.rangeClosed(1, SEEDS)
                .filter(each -> !symptom.apply(each).isEmpty())
                .findFirst()
                .orElseThrow();

        assertThat(new Symptom().apply(seed)).isEmpty();
    }
}
