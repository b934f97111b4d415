package dev.vatline.simulator.random;

import static java.lang.constant.ConstantDescs.CD_long;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.clock.ClusterTime;
import dev.vatline.oracle.Ablation;
import dev.vatline.platform.Loop;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WrongClockTest {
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
