package dev.vatline.bench.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrendTest {
    @Test
    void aSlowLeakIsNotFlat() {
        assertThat(trend(sample -> 10_000 + 25 * sample).isFlat()).isFalse();
    }

    @Test
    void warmingUpAndSpikesAreFlat() {
        Trend trend = trend(sample -> sample < 25 ? 400 * sample : sample % 7 == 0 ? 90_000 : 10_000);

        assertThat(trend.isFlat()).isTrue();
        assertThat(trend.most()).isEqualTo(90_000);
    }

    private static Trend trend(LongUnaryOperator samples) {
        return Trend.of(LongStream.range(0, 120).map(samples).boxed().toList());
    }
}
