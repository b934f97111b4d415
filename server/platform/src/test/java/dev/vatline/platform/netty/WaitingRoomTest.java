package dev.vatline.platform.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WaitingRoomTest {
    private final WaitingRoom<Integer> room = new WaitingRoom<>(10);

    @Test
    void aMachineThatDialsFastPushesOutOnlyItsOwn() {
        room.add(0, "client");
        for (int dial = 1; dial <= 100; dial++) {
            room.add(dial, "flooder");
        }

        assertThat(room.all()).hasSize(10).contains(0, 100);
    }

    @Test
    void aNewcomerPushesOutTheOldest() {
        for (int dial = 0; dial < 10; dial++) {
            assertThat(room.add(dial, "holder")).isNull();
        }

        assertThat(room.add(10, "client")).isZero();
        assertThat(room.add(11, "client")).isOne();
    }
}
