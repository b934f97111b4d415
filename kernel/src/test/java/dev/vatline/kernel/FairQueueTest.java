package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.vatline.kernel.flow.FairQueue;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private static final long QUANTUM = 1_000;

    private final FairQueue queue = new FairQueue(QUANTUM);

    @Test
    void backloggedFlowsGetEqualSharesWhateverTheSizeOfTheirPieces() {
        long[] pieces = {7, 300, 2_500, 40_000};
        long[] got = new long[pieces.length];
        LongStream.range(0, pieces.length).forEach(queue::wakeBehind);

        for (long total = 0; total < 20_000_000; ) {
            int flow = (int) queue.next(true);
            queue.served(pieces[flow], true);
            got[flow] += pieces[flow];
            total += pieces[flow];
        }

        for (long share : got) {
            assertThat(share).isCloseTo(5_000_000, withinPercentage(2));
        }
    }

    @Test
    void aSteadyLightFlowIsNotTakenForTheHeavyOnesThatTheSameKernelWoke() {
        long waker = 99;
        long steady = 0;
        for (int slice = 0; slice < 100; slice++) {
            queue.wake(steady, waker);
            queue.next(true);
            queue.worked(1, 0, false);
        }
        LongStream.rangeClosed(1, 10).forEach(flow -> queue.wake(flow, waker));
        queue.wake(steady, waker);

        for (int slice = 0; slice < 2; slice++) {
            queue.next(true);
            queue.worked(1, 1 << 20, false);
        }

        assertThat(queue.next(false)).isEqualTo(steady);
        queue.worked(1, 0, false);
        assertThat(queue.next(false)).isEqualTo(FairQueue.NONE);
    }

    @Test
    void aLightFlowNeverWaitsForARound() {
        SplittableRandom random = new SplittableRandom(1);
        LongStream.rangeClosed(1, 50).forEach(queue::wakeBehind);

        for (int call = 0; call < 1_000; call++) {
            for (int piece = 0; piece < 10; piece++) {
                queue.next(true);
                queue.served(random.nextLong(QUANTUM, 2 * QUANTUM), true);
            }
            queue.wake(0, 0);
            assertThat(queue.next(false)).isZero();
            queue.served(QUANTUM / 20, false);
        }
    }

    @Test
    void aFlowThatKeepsWakingCannotStarveABacklog() {
        queue.wakeBehind(1);
        int backlogTurns = 0;

        for (int piece = 0; piece < 1_000; piece++) {
            queue.wake(0, 0);
            boolean isBacklog = queue.next(true) == 1;
            queue.served(QUANTUM / 10, isBacklog);
            backlogTurns += isBacklog ? 1 : 0;
        }

        assertThat(backlogTurns).isBetween(400, 750);
    }

    @Test
    void aPauseIsNotHeldAgainstAFlowButSlowTurnsAre() {
        queue.wakeBehind(1);
        for (boolean isSecond : new boolean[] {false, true}) {
            queue.wake(0, 0);
            assertThat(queue.next(true)).isZero();
            assertThat(queue.worked(50_000_000, 0, false) > 0).isEqualTo(isSecond);
        }

        queue.wake(0, 0);
        assertThat(queue.next(true)).isOne();
    }

    @Test
    void heavyWorkSendsTheFlowsWithTheSameWakerBehindAndNoOthers() {
        LongStream.rangeClosed(1, 100).forEach(id -> queue.wake(id, 500));
        queue.wake(200, 501);

        for (long id = 1; id <= 2; id++) {
            assertThat(queue.next(false)).isEqualTo(id);
            assertThat(queue.worked(0, 1 << 20, false)).isPositive();
        }

        assertThat(queue.next(false)).isEqualTo(200);
        queue.served(1, false);
        assertThat(queue.hasFlow(false)).isFalse();
        assertThat(queue.next(true)).isEqualTo(3);
    }
}
