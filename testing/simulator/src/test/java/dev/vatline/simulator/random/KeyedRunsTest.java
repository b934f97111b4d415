package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.lang.classfile.CodeBuilder;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The random runs of {@code once} hold its promise, and notice when one of its rules is removed. */
class KeyedRunsTest {
    private static final long SEEDS = Long.getLong("keyed.seeds", 20);

    /** Runs a seed's payments inside a copy of the project. */
    public static final class Symptom implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return KeyedRun.play(Setting.of(seed, OptionalInt.empty())).orElse("");
        }
    }

    @Test
    void everyPaymentRunsOnceAndInOrder() {
        assertThat(seeds().parallel()
                        .mapToObj(seed -> Map.entry(seed, new Symptom().apply(seed)))
                        .filter(verdict -> !verdict.getValue().isEmpty()))
                .isEmpty();
    }

    @Test
    void aOnceThatDoesNotWaitIsCaught() throws ReflectiveOperationException {
        assertCaught(new Ablation("dev.vatline.client.OnceWait", "run", CodeBuilder::return_), "a true attempt");
    }

    @Test
    void aSessionThatForgetsItsKeysIsCaught() throws ReflectiveOperationException {
        assertCaught(
                new Ablation("dev.vatline.kernel.session.IdempotencyKeys", "remember", CodeBuilder::return_), "ONCE");
    }

    private static void assertCaught(Ablation ablation, String symptom) throws ReflectiveOperationException {
        assertThat(seeds().mapToObj(ablation.copyOf(Symptom.class)).anyMatch(found -> found.contains(symptom)))
                .isTrue();
    }

    private static LongStream seeds() {
        return LongStream.iterate(1, seed -> seed + 1)
                .filter(seed -> KeyedRun.isPartOf(Setting.of(seed, OptionalInt.empty())))
                .limit(SEEDS);
    }
}
