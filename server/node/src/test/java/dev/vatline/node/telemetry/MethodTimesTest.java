package dev.vatline.node.telemetry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class MethodTimesTest {
    private final MethodTimes times = new MethodTimes();

    @Test
    void fewSamplesEstimateEachMethodOfABusyKernel() {
        TurnSampler sampler = new TurnSampler();
        int samples = 0;
        for (int turn = 0; turn < 1_000_000; turn++) {
            sampler.advanceTo(turn * 10_000L);
            int turns = sampler.next();
            if (turns > 0) {
                samples++;
                add("method" + turn % 2, true, turns);
            }
        }

        assertThat(samples).isLessThan(10_000);
        assertThat(times.read()).hasSize(2).allSatisfy(time -> {
            long count = time.counts().get(CommitBuckets.COARSE_BOUNDS_MICROS.indexOf(4_000L));
            assertThat(count).isCloseTo(500_000, withinPercentage(5));
            assertThat(time.micros()).isEqualTo(3_000 * count);
            assertThat(time.ranNanos()).isEqualTo(700 * count);
        });
    }

    @Test
    void namesThatNeverSucceedAndSurplusOnesShareAPlace() {
        add("madeUp", false, 1);
        for (int method = 0; method < 500; method++) {
            add("method" + method, true, 1);
        }

        assertThat(times.read())
                .map(MethodTime::method)
                .hasSize(MethodTimes.MOST_METHODS)
                .contains("*")
                .doesNotContain("madeUp");
        assertThat(times.read().stream().mapToLong(MethodTime::micros).sum()).isEqualTo(501 * 3_000);
    }

    private void add(String method, boolean succeeded, int turns) {
        times.add(new TurnSampler.Sample("bank", method, succeeded, turns, 0, 700), 3_000_000);
    }
}
