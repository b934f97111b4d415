package dev.vatline.simulator.random;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.clock.ClusterTime;
import dev.vatline.node.clock.KernelClock;
import dev.vatline.oracle.Ablation;
import dev.vatline.platform.Loop;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WrongClockTest {
    private static final int PACED_SEEDS = 6;

    /** Runs a seed inside a copy of the project. */
    public static final class Disturbed implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.of(Setting.disturbingClocks(seed)).symptom();
        }
    }

    /** The same, in a region so large that its questions are paced. */
    public static final class DisturbedAndPaced implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.of(Setting.disturbingClocks(seed, Setting.LARGE_REGION))
                    .symptom();
        }
    }

    @Test
    void everyPromiseHoldsWhereQuestionsArePaced() {
        assertThat(LongStream.rangeClosed(1, PACED_SEEDS).mapToObj(new DisturbedAndPaced()))
                .containsOnly("");
    }

    @Test
    void randomRunsCatchAPacedRequestThatWaitsForNoQuestion() throws ReflectiveOperationException {
        String name = "dev.vatline.node.clock.Confirmations";
        ClassDesc owner = ClassDesc.of(name);
        ClassDesc task = ClassDesc.of(Runnable.class.getName());
        Ablation hasty = new Ablation(
                name,
                "request",
                code -> code.aload(0)
                        .invokevirtual(owner, "isPaced", MethodTypeDesc.of(CD_boolean))
                        .ifThenElse(
                                paced -> paced.aload(1).invokeinterface(task, "run", MTD_void),
                                usual -> usual.aload(0)
                                        .aload(1)
                                        .invokevirtual(owner, Ablation.ORIGINAL, MethodTypeDesc.of(CD_void, task)))
                        .return_());
        LongFunction<String> symptom = hasty.copyOf(DisturbedAndPaced.class);

        assertThat(LongStream.rangeClosed(1, 100).mapToObj(symptom).anyMatch(it -> it.startsWith("TIME")))
                .isTrue();
    }

    @Test
    void randomRunsCatchAKernelThatNeverDoubtsItsTime() throws ReflectiveOperationException {
        LongFunction<String> symptom = new Ablation(
                        KernelClock.class.getName(),
                        "ask",
                        code -> code.lconst_0().lreturn())
                .copyOf(Disturbed.class);

        assertThat(LongStream.rangeClosed(1, 100).mapToObj(symptom).anyMatch(it -> it.startsWith("TIME")))
                .isTrue();
    }

    @Test
    void randomRunsCatchARegionThatAsksNoOtherThoughItIsSetTo() throws ReflectiveOperationException {
        LongFunction<String> symptom = new Ablation(
                        ClusterTime.class.getName(),
                        "alwaysAsksAfar",
                        code -> code.iconst_0().ireturn())
                .copyOf(Disturbed.class);

        assertThat(LongStream.rangeClosed(1, 400)
                        .filter(seed -> Setting.disturbingClocks(seed).otherRegionsConfirmTime())
                        .mapToObj(symptom)
                        .anyMatch(it -> it.startsWith("TIME")))
                .isTrue();
    }

    @Test
    void randomRunsCatchAKernelThatGoesByItsLeadersClock() throws ReflectiveOperationException {
        Ablation trusting = new Ablation(
                ClusterTime.class.getName(),
                "nowMillis",
                code -> code.aload(1)
                        .invokeinterface(ClassDesc.of(Loop.class.getName()), "wallMillis", MethodTypeDesc.of(CD_long))
                        .lreturn());
        LongFunction<String> symptom = trusting.copyOf(RandomRunsTest.Symptom.class);

        assertThat(LongStream.rangeClosed(1, 300).mapToObj(symptom).anyMatch(it -> it.startsWith("TIME")))
                .isTrue();
    }
}
