package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.flow.FairQueue;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FairQueueTest {
    private static final long QUANTUM = 1_000;
    private static final long QUANTUM_BYTES = Costs.QUANTUM_NANOS / Costs.NANOS_PER_BYTE;

    private final FairQueue<FairQueue.Flow> queue = new FairQueue<>(QUANTUM, FairQueue.Flow::new);
    private final FairQueue<FairQueue.Flow> processor = new FairQueue<>(Costs.QUANTUM_NANOS, FairQueue.Flow::new);

    @Test
    void backloggedFlowsGetEqualSharesWhateverTheSizeOfTheirPieces() {
        long[] pieces = {7, 300, 2_500, 40_000};
        long[] got = new long[pieces.length];
        LongStream.range(0, pieces.length).forEach(queue::wake);

        for (long total = 0; total < 20_000_000; ) {
            int flow = (int) queue.take(true);
            queue.served(pieces[flow], true);
            got[flow] += pieces[flow];
            total += pieces[flow];
        }

        for (long share : got) {
            assertThat(share).isCloseTo(5_000_000, withinPercentage(2));
        }
    }

    @Test
    void aLightFlowGoesAheadOfAHundredThatWokeBeforeItAndAreNew() {
        serve(0, QUANTUM / 100);
        LongStream.rangeClosed(1, 100).forEach(queue::wake);

        for (int piece = 0; piece < 10; piece++) {
            assertThat(queue.take(true)).isPositive();
            queue.served(8 * QUANTUM, false);
            serve(0, QUANTUM / 100);
        }
    }

    @Test
    void aFlowThatBurstsStaysHeavyThroughSmallPiecesUntilTimeHasPassed() {
        serve(1, 8 * QUANTUM);
        LongStream.range(0, 100).forEach(_ -> serve(1, 1));

        queue.wake(1);
        assertThat(queue.hasFlow(false)).isFalse();
        assertThat(queue.take(false)).isEqualTo(FairQueue.NONE);
        serve(1, 1);

        for (int second = 1; second <= 4; second++) {
            queue.setTime(second * 1_000L);
            serve(1, 1);
        }
        queue.wake(1);
        assertThat(queue.take(false)).isOne();
    }

    @Test
    void aStreamOfNewFlowsCannotStarveAHeavyOne() {
        serve(0, 8 * QUANTUM);
        queue.wake(0);

        long id = 1;
        for (queue.wake(id); queue.take(true) != 0 && id < 100_000; queue.wake(++id)) {
            queue.served(QUANTUM / 2, false);
        }

        assertThat(id).isLessThan(100_000);
    }

    @Test
    void aLightFlowNeverWaitsForARound() {
        SplittableRandom random = new SplittableRandom(1);
        LongStream.rangeClosed(1, 50).forEach(queue::wake);
        for (int piece = 0; piece < 50; piece++) {
            queue.take(true);
            queue.served(QUANTUM, true);
        }

        for (int call = 0; call < 1_000; call++) {
            for (int piece = 0; piece < 10; piece++) {
                queue.take(true);
                queue.served(random.nextLong(QUANTUM, 2 * QUANTUM), true);
            }
            queue.wake(0);
            assertThat(queue.take(true)).isZero();
            queue.served(QUANTUM / 20, false);
        }
    }

    @Test
    void aFlowThatKeepsWakingCannotStarveABacklog() {
        queue.wake(1);
        int backlogTurns = 0;

        for (int piece = 0; piece < 1_000; piece++) {
            queue.wake(0);
            boolean isBacklog = queue.take(true) == 1;
            queue.served(QUANTUM / 10, isBacklog);
            backlogTurns += isBacklog ? 1 : 0;
        }

        assertThat(backlogTurns).isBetween(400, 750);
    }

    @Test
    void aFlowOfFrequentSmallPiecesNeverWaitsForACrowdThatLeavesItLessThanItNeeds() {
        workAlone(0);
        LongStream.rangeClosed(1, 500).forEach(processor::wake);

        for (int call = 0; call < 2_000; call++) {
            for (int piece = 0; piece < 9; piece++) {
                processor.wake(work(QUANTUM_BYTES / 5, false));
            }
            processor.wake(0);
            // Now and then several calls come together.
            assertThat(work(call % 100 == 50 ? QUANTUM_BYTES / 3 : QUANTUM_BYTES / 16, false))
                    .as("call %d", call)
                    .isZero();
        }
    }

    @Test
    void aLightFlowWithAFewPiecesToDoFinishesThemAheadOfThousandsThatHaveWokenAtOnce() {
        workAlone(0);
        LongStream.rangeClosed(1, 10_000).forEach(processor::wake);
        LongStream.range(0, 100).forEach(_ -> work(QUANTUM_BYTES / 5, false));

        processor.wake(0);

        for (int left = 5; left >= 0; left--) {
            assertThat(work(QUANTUM_BYTES / 3, left > 0)).isZero();
        }
    }

    @Test
    void aNewFlowPassesManyLightOnesThatNeverRest() {
        LongStream.rangeClosed(1, 50).forEach(processor::wake);
        LongStream.range(0, 5_000).forEach(_ -> work(QUANTUM_BYTES / 5, true));

        processor.wake(0);

        assertThat(work(QUANTUM_BYTES / 5, false)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "8, 1", "50, 1", "1000, 1", "8, 9", "50, 9", "8, 30", "50, 30"})
    void aBacklogKeepsItsShareBesideFlowsThatKeepWaking(int flows, int size) {
        assertThat(partOfAnEqualShare(flows, size, true)).isGreaterThan(0.8);
    }

    @ParameterizedTest
    @CsvSource({"8, 9", "50, 9", "50, 30"})
    void aFlowOfLargerPiecesKeepsItsShareThoughItAlsoRunsOutOfWork(int flows, int size) {
        assertThat(partOfAnEqualShare(flows, size, false)).isGreaterThan(0.8);
    }

    @Test
    void aNewFlowPassesManyLightOnesThatKeepWaking() {
        LongStream.rangeClosed(1, 50).forEach(processor::wake);
        LongStream.range(0, 5_000).forEach(_ -> processor.wake(work(QUANTUM_BYTES / 5, false)));

        processor.wake(0);

        assertThat(work(QUANTUM_BYTES / 5, false)).isZero();
    }

    @Test
    void aPauseIsNotHeldAgainstAFlowButSlowTurnsAre() {
        for (boolean isSecond : new boolean[] {false, true}) {
            processor.wake(0);
            assertThat(processor.take(false)).isZero();
            assertThat(processor.worked(50_000_000, 0, false) > 0).isEqualTo(isSecond);
        }

        processor.wake(0);
        assertThat(processor.hasFlow(false)).isFalse();
    }

    @Test
    void twoInterruptedSlicesDoNotMakeAQuickFlowHeavy() {
        takeMillis(0, 0, 6, 6);

        assertThat(isLight()).isTrue();
    }

    @Test
    void aFlowOfSlowTurnsIsHeavyFromItsThirdUntilItHasHadSomeQuickOnes() {
        takeMillis(5, 5, 5);
        assertThat(isLight()).isFalse();
        takeMillis(5, 5, 5, 5, 5, 5, 0, 0);
        assertThat(isLight()).isFalse();

        takeMillis(0, 0);

        assertThat(isLight()).isTrue();
    }

    private void takeMillis(long... slices) {
        for (long millis : slices) {
            processor.wake(0);
            processor.take(true);
            processor.worked(millis * 1_000_000, 0, false);
        }
    }

    private boolean isLight() {
        processor.wake(0);
        return processor.hasFlow(false);
    }

    /** Flow 0's pieces are {@code size} times the others'. Those run out of work after each piece, and have more at once. */
    private double partOfAnEqualShare(int flows, int size, boolean hasBacklog) {
        LongStream.range(0, flows).forEach(processor::wake);
        long all = 0;
        long own = 0;
        for (int piece = 0; piece < 100_000; piece++) {
            long flow = processor.take(true);
            long bytes = QUANTUM_BYTES / 10 * (flow == 0 ? size : 1);
            processor.worked(0, bytes, flow == 0 && hasBacklog);
            processor.wake(flow);
            all += bytes;
            own += flow == 0 ? bytes : 0;
        }
        return (double) own * flows / all;
    }

    private void workAlone(long flow) {
        processor.wake(flow);
        work(QUANTUM_BYTES / 16, false);
    }

    /** Has the processor's next flow handle so many bytes, and returns it. */
    private long work(long bytes, boolean hasMore) {
        long flow = processor.take(true);
        processor.worked(0, bytes, hasMore);
        return flow;
    }

    /** Wakes a flow, which must be the next, for one piece of work. */
    private void serve(long flow, long cost) {
        queue.wake(flow);
        assertThat(queue.take(true)).isEqualTo(flow);
        queue.served(cost, false);
    }
}
