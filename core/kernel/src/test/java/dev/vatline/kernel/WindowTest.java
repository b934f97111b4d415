package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.kernel.flow.Window;
import org.junit.jupiter.api.Test;

class WindowTest {
    private static final long SOFT = 64 << 20;
    private static final long SLOWEST = 64 << 10;
    private static final long UNDER_WAY = 1 << 20;
    private static final long NOW = 1_000_000;

    private final Window window = new Window();

    @Test
    void aWindowIsTheSoftLimitUntilACallHasHadToQueue() {
        window.widen(UNDER_WAY, NOW);

        assertThat(window.bytes(SOFT)).isEqualTo(SOFT);
        assertThat(window.isWorthKeeping(0)).isFalse();
    }

    @Test
    void afterACallHasQueuedAWindowClosesOnWhatIsUnderWayButNeverToNothing() {
        window.narrow(UNDER_WAY, SOFT, NOW);
        assertThat(window.bytes(SOFT)).isEqualTo(UNDER_WAY - 1);

        window.narrow(0, SOFT, NOW);
        assertThat(window.bytes(SOFT)).isEqualTo(Window.sampleBytes(SOFT)).isPositive();
    }

    @Test
    void aWindowWidensByAnEighthOfWhatIsDeliveredUpToTheSoftLimit() {
        window.narrow(UNDER_WAY + 1, SOFT, NOW);

        window.widen(8_000, NOW);
        assertThat(window.bytes(SOFT)).isEqualTo(UNDER_WAY + 1_000);

        window.widen(100 * SOFT, NOW);
        assertThat(window.bytes(SOFT)).isEqualTo(SOFT);
    }

    @Test
    void afterASecondItDoublesEightTimesASecondWhileItsSourceWaits() {
        window.narrow(UNDER_WAY + 1, SOFT, NOW);

        waitBetween(NOW, NOW + 1_000, 0);
        assertThat(window.bytes(SOFT)).isEqualTo(UNDER_WAY);

        waitBetween(NOW + 1_000, NOW + 1_500, 0);
        assertThat(window.bytes(SOFT)).isEqualTo(16 * UNDER_WAY);
    }

    @Test
    void whileCreditsComeEachDoublingWaitsForOne() {
        window.narrow(UNDER_WAY + 1, SOFT, NOW);
        window.widen(0, NOW + 900);

        waitBetween(NOW, NOW + 1_100, 0);
        assertThat(window.bytes(SOFT)).isEqualTo(UNDER_WAY);

        window.widen(0, NOW + 1_100);
        waitBetween(NOW + 1_100, NOW + 2_100, 0);
        assertThat(window.bytes(SOFT)).isEqualTo(2 * UNDER_WAY);

        waitBetween(NOW + 2_100, NOW + 2_600, 0);
        assertThat(window.bytes(SOFT)).isEqualTo(32 * UNDER_WAY);
    }

    @Test
    void aFailoverKeepsItNarrowAndACutDoesNot() {
        window.narrow(UNDER_WAY + 1, SOFT, NOW);

        waitBetween(NOW, NOW + 4_000, 2_000);
        assertThat(window.bytes(SOFT)).isEqualTo(UNDER_WAY);

        waitBetween(NOW + 4_000, NOW + 5_000, Window.SILENT_LINK_MILLIS);
        assertThat(window.bytes(SOFT)).isEqualTo(SOFT);
    }

    @Test
    void aNarrowOneOutlastsAFailoverInItsRow() {
        window.narrow(UNDER_WAY, SOFT, NOW);
        Encoder row = new Encoder(32);
        window.write(row);

        Window read = Decoder.whole(row.finish(), Window::read);

        assertThat(read.bytes(SOFT)).isEqualTo(window.bytes(SOFT));
        assertThat(read.isWorthKeeping(NOW + 5_000)).isTrue();
        assertThat(read.isWorthKeeping(NOW + 7_000)).isFalse();
    }

    @Test
    void thePaceOfHeldCallsFallsToTheSlowestAtTwiceTheSoftLimitAndNoFurther() {
        assertThat(Window.heldPace(SOFT, SOFT, SLOWEST)).isEqualTo(256 << 20);
        assertThat(Window.heldPace(SOFT + SOFT / 2, SOFT, SLOWEST)).isEqualTo(4 << 20);
        assertThat(Window.heldPace(2 * SOFT, SOFT, SLOWEST)).isEqualTo(SLOWEST);
        assertThat(Window.heldPace(100 * SOFT, SOFT, SLOWEST)).isEqualTo(SLOWEST);
    }

    @Test
    void aVatIsBusyOnlyInABusyKernelAndSoonerForClients() {
        long cachedRows = 32_768;

        assertThat(Window.isBusy(10, 100_000, cachedRows, true)).isFalse();
        assertThat(Window.isBusy(1_000, 1_000, cachedRows, true)).isFalse();
        assertThat(Window.isBusy(1_000, 4_000, cachedRows, true)).isTrue();
        assertThat(Window.isBusy(1_000, 4_000, cachedRows, false)).isFalse();
        assertThat(Window.isBusy(1_000, 10_000, cachedRows, false)).isTrue();
    }

    /** Looks again each millisecond, as a source that waits does. */
    private void waitBetween(long fromMillis, long toMillis, long stalledMillis) {
        for (long millis = fromMillis; millis < toMillis; millis++) {
            if (!window.isNewlyNarrow(millis)) {
                window.waited(stalledMillis, millis);
            }
        }
    }
}
