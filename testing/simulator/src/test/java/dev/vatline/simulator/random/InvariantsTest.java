package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.lang.classfile.CodeBuilder;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case empties one method of the kernel. A run must then fail at a seal, and name the invariant. */
class InvariantsTest {
    private static final int SEEDS = 60;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            link.Gate        | countParked    | than it has counted
            link.Outbox      | keep           | the outboxes end at
            store.RunQueue   | seal           | nothing will wake it
            order.CLists     | replace        | is mentioned
            store.SavedSizes | tableRowChanged | has more objects, references, continuations and rows
            """)
    void aBrokenInvariantStopsItsKernelAtTheSeal(String type, String method, String complaint)
            throws ReflectiveOperationException {
        LongFunction<String> symptom = new Ablation("dev.vatline.kernel." + type, method, CodeBuilder::return_)
                .copyOf(RandomRunsTest.Symptom.class);

        assertThat(LongStream.rangeClosed(1, SEEDS).mapToObj(symptom).anyMatch(it -> it.contains(complaint)))
                .isTrue();
    }
}
