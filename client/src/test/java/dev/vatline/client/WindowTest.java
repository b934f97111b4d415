package dev.vatline.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WindowTest {
    @Test
    void itHalvesAtEachWarningWidensWithReceiptsAndLapses() {
        Window window = new Window();
        assertThat(window.width(0)).isEqualTo(Long.MAX_VALUE);

        window.narrow(8_000, 0);
        assertThat(window.width(0)).isEqualTo(4_000);
        window.saved(1_600);
        assertThat(window.width(0)).isEqualTo(4_100);
        window.narrow(8_000, 0);
        assertThat(window.width(0)).isEqualTo(2_050);
        window.narrow(1, 0);

        assertThat(window.width(999_999_999)).isEqualTo(256);
        assertThat(window.width(1_000_000_000)).isEqualTo(Long.MAX_VALUE);
    }
}
