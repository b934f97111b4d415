package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class HeadroomTest {
    /** No frame of {@link #descend} is larger, even in the interpreter. */
    private static final int FRAME_BYTES = 160;

    private int depth;
    private int deepestWithHeadroom;

    /** The probe depends on how the JVM compiles it, so it is tried before and after each compiler has had it. */
    @Test
    void theStackGoesOnFarPastTheLastPlaceThatHadHeadroom() throws InterruptedException, ExecutionException {
        for (int round = 0; round < 40; round++) {
            FutureTask<Integer> spareFrames = new FutureTask<>(this::countSpareFrames);
            Thread.ofPlatform().stackSize(300 << 10).start(spareFrames);
            assertThat(spareFrames.get()).isGreaterThan(Headroom.BYTES / FRAME_BYTES);
        }
    }

    private int countSpareFrames() {
        depth = 0;
        try {
            descend(true);
        } catch (StackOverflowError _) {
            assertThat(deepestWithHeadroom).isPositive();
        }
        return depth - deepestWithHeadroom;
    }

    @SuppressWarnings("InfiniteRecursion")
    private void descend(boolean isProbing) {
        depth++;
        descend(isProbing && probe());
    }

    private boolean probe() {
        try {
            Headroom.require();
            deepestWithHeadroom = depth;
            return true;
        } catch (StackOverflowError _) {
            return false;
        }
    }
}
