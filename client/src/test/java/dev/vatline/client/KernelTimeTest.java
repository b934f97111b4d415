package dev.vatline.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Versions;
import dev.vatline.platform.Loop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class KernelTimeTest {
    private final Clock clock = new Clock();
    private final KernelTime time = new KernelTime(clock);

    @Test
    void onlyASlowAnswerIsFollowedByAQuestion() {
        assertThat(time.connectionOpened(Versions.V7)).isTrue();
        answerAfter(15_000);
        assertThat(time.takeRepeat()).isTrue();
        assertThat(time.takeRepeat()).isFalse();

        answerAfter(100);

        assertThat(time.takeRepeat()).isFalse();
        assertThat(time.at(clock.millis)).isEqualTo(clock.millis - 100);
    }

    @Test
    void aLinkThatIsAlwaysSlowStopsAskingUntilAnAnswerIsQuick() {
        assertThat(time.connectionOpened(Versions.V7)).isTrue();
        for (int repeat = 0; repeat < 10; repeat++) {
            answerAfter(800);
            assertThat(time.takeRepeat()).isTrue();
        }
        answerAfter(800);
        assertThat(time.takeRepeat()).isFalse();
        askBesideARequest(800);
        assertThat(time.takeRepeat()).isFalse();

        askBesideARequest(100);
        askBesideARequest(800);

        assertThat(time.takeRepeat()).isTrue();
    }

    @Test
    void aQuickAnswerIsBelievedOnceTheKernelsTimeHasBeenPutBack() {
        clock.millis = 100_000;
        assertThat(time.connectionOpened(Versions.V7)).isTrue();
        time.heard(clock.millis + 15_000);

        askBesideARequest(100);

        assertThat(time.at(clock.millis)).isBetween(clock.millis - 100, clock.millis);
    }

    private void askBesideARequest(long answerMillis) {
        clock.millis += 10_000;
        assertThat(time.takeQuestion()).isTrue();
        answerAfter(answerMillis);
    }

    private void answerAfter(long millis) {
        long told = clock.millis;
        clock.millis += millis;
        time.heard(told);
    }

    private static final class Clock implements Loop {
        long millis;

        @Override
        public long steadyNanos() {
            return millis * 1_000_000;
        }

        @Override
        public long wallMillis() {
            return millis;
        }

        @Override
        public void execute(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void offload(Runnable work, Consumer<@Nullable RuntimeException> then) {
            throw new UnsupportedOperationException();
        }
    }
}
