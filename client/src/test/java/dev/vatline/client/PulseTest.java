package dev.vatline.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PulseTest {
    private final Pulse pulse = new Pulse();

    private int ticksUntilItGivesUp() {
        pulse.dialled();
        pulse.welcomed();
        int ticks = 1;
        while (pulse.tick(0, false) != Pulse.Verdict.GIVE_UP) {
            ticks++;
        }
        return ticks;
    }

    @Test
    void aNodeThatKeepsSeemingSilentGetsLongerUntilTheSessionMovesOn() {
        assertThat(ticksUntilItGivesUp()).isEqualTo(10);
        assertThat(ticksUntilItGivesUp()).isEqualTo(19);
        assertThat(ticksUntilItGivesUp()).isEqualTo(37);

        pulse.progressed();

        assertThat(ticksUntilItGivesUp()).isEqualTo(10);
    }

    @Test
    void aNodeThatWasOnlyBusyIsDoubtedLaterNextTime() {
        pulse.dialled();
        pulse.welcomed();
        assertThat(ticksUntilItDoubts()).isEqualTo(3);
        pulse.heard();
        assertThat(ticksUntilItDoubts()).isEqualTo(5);
    }

    private int ticksUntilItDoubts() {
        int ticks = 1;
        while (pulse.tick(0, true) != Pulse.Verdict.DOUBT) {
            ticks++;
        }
        return ticks;
    }

    @Test
    void aLongUploadIsNotSilence() {
        pulse.dialled();
        pulse.welcomed();

        for (long backlogBytes = 40 << 20; backlogBytes > 0; backlogBytes -= 100_000) {
            assertThat(pulse.tick(backlogBytes, false)).isNotEqualTo(Pulse.Verdict.GIVE_UP);
        }
    }
}
