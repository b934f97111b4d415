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
