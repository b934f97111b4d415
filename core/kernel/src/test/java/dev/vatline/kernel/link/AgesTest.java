package dev.vatline.kernel.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AgesTest {
    private final Ages ages = new Ages();

    @Test
    void eachFrameOfALongBacklogKeepsAboutItsOwnAge() {
        long hourMillis = 3_600_000;
        for (long frame = 1; frame <= hourMillis / 10; frame++) {
            ages.note(0, frame, 10 * frame);
        }

        assertThat(ages.millisOf(1, hourMillis)).isEqualTo(hourMillis - 10);
        assertThat(ages.millisOf(hourMillis / 20, hourMillis)).isBetween(hourMillis / 2, hourMillis / 2 * 65 / 64);
        assertThat(ages.millisOf(hourMillis / 10 + 1, hourMillis)).isZero();
    }

    @Test
    void aFrameThatFollowsADrainedBacklogIsNew() {
        ages.note(0, 1, 0);
        ages.note(0, 2, 1_000_000);
        ages.note(2, 3, 1_000_200);

        assertThat(ages.millisOf(3, 1_000_250)).isEqualTo(50);
    }
}
