package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.oracle.Ablation;
import java.util.OptionalInt;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@link VersionTraffic} among the faults, and without each rule that it depends on. */
class VersionRunsTest {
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
    void everyVatRunsItsOwnVersionAmongFaultsMovesAndPauses() {
        Tally tally = Tally.of(1, SEEDS, Runtime.getRuntime().availableProcessors(), VersionRunsTest::run, _ -> {});
        assertThat(tally.examples()).isEmpty();
    }

    @Test
    void theRunsFailIfATrialIsForNoVat() throws ReflectiveOperationException {
        LongFunction<String> without = new Ablation(
                        "dev.vatline.runtime.host.Trials",
                        "digestNow",
                        code -> code.aload(2).areturn())
                .copyOf(Symptom.class);
        assertThat(LongStream.rangeClosed(1, SEEDS)
                        .mapToObj(without)
                        .anyMatch(found -> found.contains("wrong version")))
                .isTrue();
    }

    @Test
    void theRunsFailIfTwoRequestsCanBothCallOnePageOfARound() throws ReflectiveOperationException {
        LongFunction<String> without = new Ablation(
                        "dev.vatline.runtime.host.Rounds",
                        "isOvertaken",
                        code -> code.iconst_0().ireturn())
                .copyOf(Symptom.class);
        assertThat(LongStream.rangeClosed(1, SEEDS)
                        .mapToObj(without)
                        .anyMatch(found -> found.contains("each vat once")))
                .isTrue();
    }

    private static Verdict run(long seed) {
        return RandomRun.of(
                (seed % 2 == 0 ? Setting.spread(seed) : Setting.of(seed, OptionalInt.empty())).withVersions());
    }
}
