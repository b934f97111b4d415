package dev.vatline.platform.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteRhythmTest {
    private final List<Boolean> changes = new ArrayList<>();
    private final WriteRhythm rhythm = new WriteRhythm(0, changes::add);
    private long nowNanos;

    @Test
    void onlyBatchesThatAreTensOfMillisecondsApartCount() {
        write(100, 25);
        write(1000, 5);
        assertThat(changes).isEmpty();
        write(1000, 25);
        assertThat(changes).containsExactly(true);
        write(1000, 200);
        assertThat(changes).containsExactly(true, false);
    }

    private void write(int bytes, long gapMillis) {
        for (int count = 0; count < 128; count++) {
            nowNanos += gapMillis * 1_000_000;
            rhythm.wrote(bytes, nowNanos);
        }
    }
}
