package dev.vatline.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTimesTest {
    private final ReadTimes times = new ReadTimes();
    private long nowNanos;

    @ParameterizedTest
    @ValueSource(longs = {100, 1000, 200_000})
    void readsThatKeepTheirKernelWaitingAreSlow(long micros) {
        read(100, micros, 50);
        assertThat(times.areSlow(nowNanos)).isTrue();
    }

    @Test
    void aFewLongReadsInEachSecondAreNotSlow() {
        read(10_000, 1000, 200_000);
        assertThat(times.areSlow(nowNanos)).isFalse();
    }

    @Test
    void aDiskThatIsNoLongerReadIsNoLongerSlow() {
        read(10_000, 5000, 0);
        assertThat(times.areSlow(nowNanos + 30_000_000_000L)).isFalse();
    }

    private void read(int count, long micros, long gapMicros) {
        for (int i = 0; i < count; i++) {
            long startNanos = nowNanos + gapMicros * 1000;
            nowNanos = startNanos + micros * 1000;
            times.add(startNanos, nowNanos);
        }
    }
}
