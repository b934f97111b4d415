package dev.vatline.platform.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RoundsTest {
    @AutoClose
    private final NettyLoop loop = NettyLoop.start("rounds");

    private final List<String> order = new ArrayList<>();

    @Test
    void whatWasSentBeforeTheTasksLeavesBeforeThemAndWhatTheySendLeavesTogether() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        loop.execute(() -> loop.schedule(0, () -> {
            loop.execute(() -> send("first task"));
            loop.execute(() -> {
                send("second task");
                loop.atEndOfRound(() -> done.complete(null));
            });
            send("timer");
        }));
        done.orTimeout(20, TimeUnit.SECONDS).join();

        assertThat(order)
                .containsExactly(
                        "timer", "wrote timer", "first task", "second task", "wrote first task", "wrote second task");
    }

    private void send(String name) {
        order.add(name);
        loop.atEndOfRound(() -> order.add("wrote " + name));
    }
}
