package dev.vatline.bench.chain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimelineTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void aChainCountsInThePeriodOfItsStart() {
        Timeline timeline = new Timeline();
        timeline.periodOf(-700 * MILLISECOND).record(450 * MILLISECOND);
        timeline.periodOf(4_299 * MILLISECOND).record(900 * MILLISECOND);
        timeline.periodOf(4_300 * MILLISECOND).recordFailure();

        assertThat(timeline.lines())
                .containsExactly(
                        "chains from   0 s: median 450 ms, worst 900 ms",
                        "chains from   5 s: median Infinity ms, worst Infinity ms");
    }
}
