package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.flow.FairQueue;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A thousand vats get 12,500 calls a second, and the first of them has one in eight. */
class ShortBacklogTest {
    private static final int VATS = 1_000;
    private static final int POPULAR = 0;
    private static final int HOG = VATS;
    private static final long GAP_NANOS = 80_000;
    private static final long QUICK_TURN_NANOS = 40_000;

    /** With these, the kernel falls a twentieth short. */
    private static final long SLOW_TURN_NANOS = 84_000;

    private final FairQueue<FairQueue.Flow> queue = new FairQueue<>(Costs.QUANTUM_NANOS, FairQueue.Flow::new);
    private final List<Queue<Long>> inboxes =
            Stream.<Queue<Long>>generate(ArrayDeque::new).limit(VATS + 1).toList();
    private SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private long nextCallNanos;
    private long popularWaitNanos;
    private long othersWaitNanos;

    /** In the order of their arrival, the last calls would wait for 50 ms. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSlowSecondDelaysAPopularVatAboutAsMuchAsTheOthers(long seed) {
        random = new SplittableRandom(seed);
        run(1_000, QUICK_TURN_NANOS);

        run(1_000, SLOW_TURN_NANOS);
        run(1_000, QUICK_TURN_NANOS);

        assertThat(popularWaitNanos).isLessThan(150_000_000);
        assertThat(othersWaitNanos).isLessThan(150_000_000);
    }

    @Test
    void anOverloadThatLastsFallsOnThePopularVatAlone() {
        run(1_000, QUICK_TURN_NANOS);
        run(4_000, SLOW_TURN_NANOS);
        othersWaitNanos = 0;

        run(4_000, SLOW_TURN_NANOS);

        assertThat(popularWaitNanos).isGreaterThan(2_000_000_000);
        assertThat(othersWaitNanos).isLessThan(50_000_000);
    }

    @Test
    void aVatThatKeptUpAndThenGetsAFloodHardlyDelaysTheOthers() {
        run(1_000, QUICK_TURN_NANOS);
        call(HOG);
        run(10, QUICK_TURN_NANOS);

        for (int call = 0; call < 100_000; call++) {
            call(HOG);
        }
        run(3_000, QUICK_TURN_NANOS);

        assertThat(inboxes.get(HOG)).isNotEmpty();
        assertThat(Math.max(popularWaitNanos, othersWaitNanos)).isLessThan(50_000_000);
    }

    /** As a kernel does, it takes in calls between steps. */
    private void run(long millis, long turnNanos) {
        for (long endNanos = nowNanos + millis * 1_000_000; nowNanos < endNanos; ) {
            for (; nextCallNanos <= nowNanos; nextCallNanos += GAP_NANOS) {
                call(random.nextInt(8) == 0 ? POPULAR : random.nextInt(1, VATS));
            }
            long stepEndNanos = nowNanos + Costs.QUANTUM_NANOS;
            while (nowNanos < stepEndNanos && queue.hasFlow(true)) {
                runSlice((int) queue.take(true), turnNanos);
            }
            nowNanos = Math.max(nowNanos, stepEndNanos);
        }
    }

    private void call(int vat) {
        inboxes.get(vat).add(nowNanos);
        queue.wake(vat);
    }

    private void runSlice(int vat, long turnNanos) {
        Queue<Long> inbox = inboxes.get(vat);
        long startNanos = nowNanos;
        while (!inbox.isEmpty() && nowNanos - startNanos < Costs.QUANTUM_NANOS) {
            long waitNanos = nowNanos - inbox.remove();
            if (vat == POPULAR) {
                popularWaitNanos = Math.max(popularWaitNanos, waitNanos);
            } else if (vat != HOG) {
                othersWaitNanos = Math.max(othersWaitNanos, waitNanos);
            }
            nowNanos += turnNanos;
        }
        queue.worked(nowNanos - startNanos, 0, !inbox.isEmpty());
    }
}
