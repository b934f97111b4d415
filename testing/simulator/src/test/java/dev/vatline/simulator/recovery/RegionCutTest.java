package dev.vatline.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RegionCutTest {
    @Test
    void aHotKernelWorksOffItsBacklogWithNoElection() {
        RegionCut.Result result = RegionCut.run(
                new RegionCut.Options(1, 30, 0.8, Duration.ofSeconds(8), Duration.ofSeconds(30), false), _ -> {});

        assertThat(result.elections()).isZero();
        assertThat(result.recoveryS()).isLessThan(15);
        assertThat(result.wrong()).isZero();
    }
}
