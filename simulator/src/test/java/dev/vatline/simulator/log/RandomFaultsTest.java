package dev.vatline.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Seeded runs of every fault that the log promises to survive. Set {@code -Dlog.seeds=FROM-TO} for more. */
final class RandomFaultsTest {
    @Test
    void noCommitIsLostAndAllReplicasAgree() {
        String[] range = System.getProperty("log.seeds", "0-300").split("-", -1);
        for (long seed = Long.parseLong(range[0]); seed < Long.parseLong(range[1]); seed++) {
            try {
                assertThat(new Storm(seed).run()).isPositive();
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed + " failed", e);
            }
        }
    }

    @Test
    void aSeedRepeatsExactly() {
        assertThat(new Storm(11).run()).isEqualTo(new Storm(11).run());
    }
}
