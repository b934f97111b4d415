package dev.vatline.kernel.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowObjectsTest {
    private static final long ANN = Names.of(0, 100, Names.Kind.OBJECT);
    private static final long BOB = Names.of(0, 101, Names.Kind.OBJECT);
    private static final long SENDER = Names.of(0, 103, Names.Kind.OBJECT);
    private static final long VAT = 102;

    private final List<Integer> told = new ArrayList<>();
    private long nowMillis;
    private final Backpressure backpressure =
            new Backpressure(() -> nowMillis, (_, kernel) -> told.add(kernel), _ -> true);

    @Test
    void objectsThatKeepCallingEachOtherDoNotKeepEachOtherSlow() {
        backpressure.noteArrival(ANN, 1, () -> 5_000);

        for (; nowMillis < 15_000; nowMillis += 10) {
            passOn(BOB, ANN);
            passOn(ANN, BOB);
        }

        assertThat(heldMillis(1)).isZero();
    }

    @Test
    void aWaitEndsAfterTenSecondsForEachCallAndAfterAMinuteForAnyNumber() {
        for (int calls : List.of(1, 3, 50)) {
            backpressure.noteArrival(ANN, 1, () -> 3_600_000);

            assertThat(heldMillis(calls)).isEqualTo(Math.min(calls, 6) * 10_000L);
        }
    }

    @Test
    void aKernelIsToldOnlyOfAnObjectThatItHasCalled() {
        backpressure.noteArrival(ANN, 1, () -> 5_000);
        backpressure.noteArrival(ANN, 2, () -> 5_000);
        backpressure.noteArrival(BOB, 3, null);
        backpressure.noteArrival(ANN, 4, () -> 5_000);

        assertThat(told).containsExactly(2, 4);
    }

    @Test
    void callersAreToldWhenAQueueHasGoneSoonerThanItSeemed() {
        backpressure.noteArrival(ANN, 1, () -> nowMillis < 1_000 ? 50_000 : 0);
        backpressure.noteArrival(ANN, 1, null);
        nowMillis = 1_000;

        backpressure.review(nowMillis);

        assertThat(told).containsExactly(1);
        assertThat(heldMillis(1)).isZero();
    }

    @Test
    void aCallerThatCameLateIsLetGoWhenTheQueueHasGone() {
        backpressure.noteArrival(ANN, 1, () -> nowMillis < 6_000 ? 5_000 : 0);
        nowMillis = 5_500;
        send(ANN);
        backpressure.slowTimers(SENDER, 0);
        nowMillis = 6_000;

        backpressure.review(nowMillis);

        assertThat(backpressure.timerDelayMillis(SENDER, 0)).isZero();
    }

    @Test
    void aWaitHoldsOnlyTheTimersThatWereSetSinceItBegan() {
        backpressure.noteArrival(ANN, 1, () -> 5_000);
        send(ANN);

        backpressure.slowTimers(SENDER, 700);

        assertThat(backpressure.timerDelayMillis(SENDER, 699)).isZero();
        assertThat(backpressure.timerDelayMillis(SENDER, 700)).isPositive();
    }

    @Test
    void aWordThatIsNotRenewedAfterACallHoldsNobody() {
        backpressure.objects.hear(new SlowObjects.Notice(ANN, 60_000), 1, nowMillis);
        send(ANN);
        backpressure.endStep();
        nowMillis = 2_000;

        backpressure.review(nowMillis);

        assertThat(heldMillis(1)).isZero();
    }

    @Test
    void aWordThatIsRenewedAfterACallStands() {
        backpressure.objects.hear(new SlowObjects.Notice(ANN, 60_000), 1, nowMillis);
        send(ANN);
        backpressure.endStep();
        backpressure.objects.hear(new SlowObjects.Notice(ANN, 60_000), 1, nowMillis);
        nowMillis = 2_000;

        backpressure.review(nowMillis);

        assertThat(heldMillis(1)).isEqualTo(10_000);
    }

    private void passOn(long object, long target) {
        send(target);
        backpressure.slowCallers(object);
        backpressure.endStep();
    }

    private long heldMillis(int calls) {
        for (int call = 0; call < calls; call++) {
            send(ANN);
        }
        backpressure.slowTimers(SENDER, 0);
        backpressure.endStep();
        long startMillis = nowMillis;
        for (long millis = 1; millis > 0; nowMillis += millis) {
            millis = backpressure.timerDelayMillis(SENDER, 0);
        }
        return nowMillis - startMillis;
    }

    private void send(long target) {
        backpressure.noteSend(new Envelope(0, Position.of(0, 1), Fence.NONE, VAT), target, null);
    }
}
