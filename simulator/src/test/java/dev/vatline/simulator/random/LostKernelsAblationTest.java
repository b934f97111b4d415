package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs that lose kernels still check the order, although some calls may be missing. */
class LostKernelsAblationTest {
    private static final String ORDER = "dev.vatline.kernel.order.";
    private static final int SEEDS = 3000;
    private static final int SPREAD_SEEDS = 60;

    /** Runs a seed inside a copy of the project. */
    public static final class SpreadSymptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.of(Setting.abandoningSpread(seed)).symptom();
        }
    }

    @Test
    void aCallThatRunsBehindALostOneIsCaught() throws ReflectiveOperationException {
        Ablation renewsAtOnce = new Ablation(
                ORDER + "Packing",
                "strand",
                code -> code.aload(0)
                        .getfield(ClassDesc.of(ORDER + "Packing"), "handles", ClassDesc.of(ORDER + "Handles"))
                        .aload(1)
                        .getfield(ClassDesc.of(ORDER + "Entry"), "handle", ClassDesc.of(ORDER + "Handle"))
                        .invokevirtual(
                                ClassDesc.of(ORDER + "Handles"),
                                "renew",
                                MethodTypeDesc.ofDescriptor("(Ldev/vatline/kernel/order/Handle;)V"))
                        .return_());

        assertThat(symptoms(renewsAtOnce).anyMatch(it -> it.startsWith("ORDER")))
                .isTrue();
    }

    @Test
    void aLeaderThatDoesNotTellTheMapWhatWasTakenBackIsCaught() throws ReflectiveOperationException {
        Ablation seesNoFlag = new Ablation(
                "dev.vatline.node.ahead.AheadRows",
                "isFlagUp",
                code -> code.iconst_0().ireturn());
        LongFunction<String> symptom = seesNoFlag.copyOf(SpreadSymptom.class);

        assertThat(LongStream.rangeClosed(1, SPREAD_SEEDS).mapToObj(symptom).anyMatch(it -> it.contains("took back")))
                .isTrue();
    }

    private static Stream<String> symptoms(Ablation ablation) throws ReflectiveOperationException {
        LongFunction<String> symptom = ablation.copyOf(RandomRunsTest.Symptom.class);
        return LongStream.rangeClosed(1, SEEDS)
                .filter(seed -> {
                    Setting setting = Setting.of(seed, OptionalInt.empty());
                    return setting.chores().contains(Chore.ABANDON) && setting.replicas() == 1;
                })
                .mapToObj(symptom);
    }
}
