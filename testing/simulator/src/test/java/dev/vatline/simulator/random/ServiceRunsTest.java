package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.lang.classfile.CodeBuilder;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random runs with a service and keyed POSTs, and the proof that they notice a missing rule. */
class ServiceRunsTest {
    private static final int SEEDS = 60;

    /** Runs a seed inside a copy of the project. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return run(seed).symptom();
        }
    }

    @Test
    void everyPromiseHolds() {
        Tally tally = Tally.of(1, SEEDS, Runtime.getRuntime().availableProcessors(), ServiceRunsTest::run, _ -> {});
        assertThat(tally.examples()).isEmpty();
    }

    @Test
    void theRunsFailIfAVatIsGivenANewReferenceForALaneThatItHolds() throws ReflectiveOperationException {
        assertCaught("kernel.order.Labels", "find", code -> code.lconst_0().lreturn(), "overtook");
    }

    @Test
    void theRunsFailIfAVatForgetsALaneWhoseCallsAreOnTheirWay() throws ReflectiveOperationException {
        assertCaught("runtime.vat.TurnLanes", "flush", CodeBuilder::return_, "overtook");
    }

    @Test
    void theRunsFailIfAClientSendsOnEachHandlesOwnReference() throws ReflectiveOperationException {
        assertCaught("client.Lanes$Share", "standIn", code -> code.aload(1).areturn(), "overtook");
    }

    @Test
    void theRunsFailIfADeadWorkerKeepsItsCalls() throws ReflectiveOperationException {
        assertCaught("runtime.service.CallQueue", "takeBackFromTheSilent", CodeBuilder::return_, "service");
    }

    @Test
    void theRunsFailIfAShardForgetsAKeyThatHasBeenAnswered() throws ReflectiveOperationException {
        assertCaught(
                "runtime.host.AnsweredKeys", "find", code -> code.aconst_null().areturn(), "a keyed POST got");
    }

    @Test
    void theRunsFailIfARepeatInABatchIsTakenForNew() throws ReflectiveOperationException {
        assertCaught("runtime.host.KeyedCalls", "isNew", code -> code.iconst_1().ireturn(), "a keyed POST got");
    }

    private static void assertCaught(String className, String method, Consumer<CodeBuilder> body, String symptom)
            throws ReflectiveOperationException {
        LongFunction<String> without = new Ablation("dev.vatline." + className, method, body).copyOf(Symptom.class);
        assertThat(LongStream.rangeClosed(1, SEEDS).mapToObj(without).anyMatch(it -> it.contains(symptom)))
                .isTrue();
    }

    private static Verdict run(long seed) {
        return RandomRun.of(Setting.of(seed, OptionalInt.empty()).withServices());
    }
}
