package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.lang.classfile.CodeBuilder;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random runs with topics and callers, and the proof that they notice a missing rule. */
class EventRunsTest {
    private static final int SEEDS = 40;

    /** Runs a seed inside a copy of the project. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return run(seed).symptom();
        }
    }

    @Test
    void everyPromiseHolds() {
        Tally tally = Tally.of(1, SEEDS, Runtime.getRuntime().availableProcessors(), EventRunsTest::run, _ -> {});
        assertThat(tally.examples()).isEmpty();
    }

    @Test
    void everyPromiseHoldsFromTheRaiseOn() {
        LongFunction<Verdict> raising = seed -> RandomRun.of(
                Setting.of(seed, OptionalInt.empty()).withChore(Chore.RAISE).withEvents());
        assertThat(Tally.of(101, SEEDS, Runtime.getRuntime().availableProcessors(), raising, _ -> {})
                        .examples())
                .isEmpty();
    }

    @Test
    void theRunsFailIfATurnIsRecordedWithoutItsVersion() throws ReflectiveOperationException {
        assertCaught("kernel.vat.TurnView", "noteJar", CodeBuilder::return_, "has the wrong version");
    }

    @Test
    void theRunsFailIfARequestThatCanLeadToAProgramThatAsksLosesItsCaller() throws ReflectiveOperationException {
        assertCaught(
                "runtime.host.KernelPrograms",
                "needsCaller",
                code -> code.iconst_0().ireturn(),
                "a topic broke its promise");
    }

    @Test
    void theRunsFailIfAKernelDoesNotOfferWhatAVatHasBrought() throws ReflectiveOperationException {
        assertCaught("kernel.vat.Topics", "arrive", CodeBuilder::return_, "");
    }

    @Test
    void theRunsFailIfAnEndedVatDoesNotWaitForItsSubscribers() throws ReflectiveOperationException {
        assertCaught("kernel.vat.Topics", "release", code -> code.iconst_1().ireturn(), "");
    }

    @Test
    void theRunsFailIfAVatsOwnCallStaysDirect() throws ReflectiveOperationException {
        assertCaught("wire.Requester", "indirect", code -> code.aload(0).areturn(), "a topic broke its promise");
    }

    @Test
    void theRunsFailIfAStepForgetsItsCaller() throws ReflectiveOperationException {
        assertCaught(
                "kernel.order.Actor",
                "requesterOfStep",
                code -> code.aconst_null().areturn(),
                "a topic broke its promise");
    }

    @Test
    void theRunsFailIfNoTurnIsRecorded() throws ReflectiveOperationException {
        assertCaught("kernel.vat.Topics", "record", code -> code.lconst_0().lreturn(), "a topic broke its promise");
    }

    private static void assertCaught(String className, String method, Consumer<CodeBuilder> body, String symptom)
            throws ReflectiveOperationException {
        LongFunction<String> without = new Ablation("dev.vatline." + className, method, body).copyOf(Symptom.class);
        assertThat(LongStream.rangeClosed(1, SEEDS)
                        .mapToObj(without)
                        .filter(it -> !it.isEmpty())
                        .findFirst())
                .hasValueSatisfying(found -> assertThat(found).contains(symptom));
    }

    private static Verdict run(long seed) {
        return RandomRun.of(Setting.of(seed, OptionalInt.empty()).withEvents());
    }
}
