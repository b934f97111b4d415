package dev.vatline.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** A pause only delays: the oracle finds every promise kept. */
class PauseRunsTest {
    /** {@code -Dseeds=N} runs more. */
    private static final int SEEDS = Integer.getInteger("seeds", 24);

    @Test
    void everyPromiseHoldsThoughVatsArePausedAmongTheFaults() {
        Tally tally = Tally.of(1, SEEDS, Runtime.getRuntime().availableProcessors(), PauseRunsTest::run, _ -> {});
        assertThat(tally.examples()).isEmpty();
    }

    private static Verdict run(long seed) {
        Setting setting = Setting.of(seed, OptionalInt.empty()).withPause();
        return RandomRun.of(seed % 3 == 0 ? setting.withMoves() : setting);
    }
}
