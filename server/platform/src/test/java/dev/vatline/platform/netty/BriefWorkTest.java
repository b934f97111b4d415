package dev.vatline.platform.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BriefWorkTest {
    @AutoClose
    private final NettyLoop loop = NettyLoop.start("brief");

    @Test
    void anIdleLoopDoesTheWorkItself() {
        assertThat(runsOnLoop(() -> {})).isTrue();
    }

    @Test
    void aLoopWithATaskWaitingDoesNotDoTheWorkItself() {
        assertThat(runsOnLoop(() -> loop.execute(() -> {}))).isFalse();
    }

    @Test
    void aLoopWithAPacketToWriteDoesNotDoTheWorkItself() {
        assertThat(runsOnLoop(() -> loop.atEndOfRound(() -> {}))).isFalse();
    }

    @Test
    void slowWorkIsNotTakenForBriefUntilBriefWorkHasMadeUpForIt() {
        AtomicLong nanos = new AtomicLong();
        SyncTimeEstimate brevity = new SyncTimeEstimate(nanos::get);
        brevity.time(() -> nanos.addAndGet(900_000));
        assertThat(brevity.isLikely()).isTrue();

        brevity.time(() -> nanos.addAndGet(6_000_000));
        for (int brief = 0; brief < 10; brief++) {
            assertThat(brevity.isLikely()).isFalse();
            brevity.time(() -> nanos.addAndGet(500_000));
        }
        assertThat(brevity.isLikely()).isTrue();
    }

    private boolean runsOnLoop(Runnable meanwhile) {
        AtomicBoolean wasOnLoop = new AtomicBoolean();
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        loop.execute(() -> {
            loop.offloadUnlessIdle(() -> wasOnLoop.set(loop.isCurrentThread()), _ -> result.complete(wasOnLoop.get()));
            meanwhile.run();
        });
        return result.orTimeout(20, TimeUnit.SECONDS).join();
    }
}
