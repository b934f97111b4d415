package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.lang.classfile.CodeBuilder;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@link SharingTraffic} among the faults, and without each rule that it depends on. */
class SharingRunsTest {
    /** {@code -Dseeds=N} runs more. */
    private static final int SEEDS = Integer.getInteger("seeds", 24);

    /** Runs a seed inside a copy of the project. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return run(seed).symptom();
        }
    }

    @Test
    void ratesDeadlinesAndSharesHoldAmongFaultsAndMoves() {
        Tally tally = Tally.of(1, SEEDS, Runtime.getRuntime().availableProcessors(), SharingRunsTest::run, _ -> {});
        assertThat(tally.examples()).isEmpty();
    }

    @Test
    void theRunsFailIfCallsAreNotCountedTowardARate() throws ReflectiveOperationException {
        assertCaught("node.access.Rates$Meter", "charge", "passed its rate");
    }

    @Test
    void theRunsFailIfNoCallExpires() throws ReflectiveOperationException {
        assertCaught("runtime.service.CallQueue", "expire", "never ended");
    }

    @Test
    void theRunsFailIfAServiceCannotTellItsCallersApart() throws ReflectiveOperationException {
        assertCaught("runtime.service.CallerRounds", "attribute", "waited for another's batch");
    }

    private static void assertCaught(String className, String method, String symptom)
            throws ReflectiveOperationException {
        LongFunction<String> without =
                new Ablation("dev.vatline." + className, method, CodeBuilder::return_).copyOf(Symptom.class);
        assertThat(LongStream.rangeClosed(1, SEEDS).mapToObj(without).anyMatch(it -> it.contains(symptom)))
                .isTrue();
    }

    private static Verdict run(long seed) {
        return RandomRun.of(
                (seed % 2 == 0 ? Setting.spread(seed) : Setting.of(seed, OptionalInt.empty())).withSharing());
    }
}
