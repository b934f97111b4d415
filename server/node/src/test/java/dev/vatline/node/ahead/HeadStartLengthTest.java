package dev.vatline.node.ahead;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeadStartLengthTest {
    private static final long MILLI = 1_000_000;

    @ParameterizedTest
    @CsvSource({"4, 1, 0", "10, 1, 5", "10, 8, 0", "20, 8, 0", "25, 8, 10", "40, 8, 35", "40, 20, 35"})
    void aBusyLoopExcusesItsOwnLatenessButNotAStarvedFollowers(long lateMillis, long workMillis, long heldMillis) {
        assertThat(HeadStart.forLateness(lateMillis * MILLI, workMillis * MILLI))
                .isEqualTo(heldMillis * MILLI);
    }
}
