package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import dev.vatline.oracle.program.Temperament;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs that lose kernels still check the order, although some calls may be missing. */
class LostKernelsAblationTest {
    private static final String ORDER = "dev.vatline.kernel.order.";
    private static final int SEEDS = 400;
    private static final int SPREAD_SEEDS = 60;

    /** Runs a seed inside a copy of the project. */
    public static final class SpreadSymptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return RandomRun.of(Setting.abandoningSpread(seed)).symptom();
        }
    }

    /** Runs a seed's programs while kernels are abandoned, with no other fault. */
    public static final class LossSymptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            Temperament busy = Temperament.of(seed).withPace(40, 300);
            return RandomRun.of(new Setting(seed, 3, 1, 1, 6, 0, Set.of(), Set.of(Chore.ABANDON), busy, false))
                    .symptom();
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

        LongFunction<String> symptom = renewsAtOnce.copyOf(LossSymptom.class);
        var seed = LongStream.rangeClosed(1, SEEDS)
                .filter(each -> symptom.apply(each).startsWith("ORDER"))
                .findFirst();
        assertThat(seed).isPresent();
        assertThat(new LossSymptom().apply(seed.getAsLong())).isEmpty();
    }

    @Test
    void aLeaderThatDoesNotTellTheMapWhatWasTakenBackIsCaught() throws ReflectiveOperationException {
        Ablation seesNoFlag = new Ablation(
                "dev.vatline.node.ahead.Rollback",
                "findsFlag",
                code -> code.iconst_0().ireturn());
        LongFunction<String> symptom = seesNoFlag.copyOf(SpreadSymptom.class);

        assertThat(LongStream.rangeClosed(1, SPREAD_SEEDS).mapToObj(symptom).anyMatch(it -> it.contains("took back")))
                .isTrue();
    }
}
