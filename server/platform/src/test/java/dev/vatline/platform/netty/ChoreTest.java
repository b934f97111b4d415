package dev.vatline.platform.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.LowPriority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ChoreTest {
    @Test
    void aChoreGivesWayAndOtherBlockingWorkDoesNot() throws Exception {
        try (NettyLoop loop = NettyLoop.start("has-chores")) {
            assertThat(nicenessOn(loop::execute)).isEqualTo(niceness());
            assertThat(nicenessOn(work -> loop.offloadChore(work, _ -> {}))).isEqualTo(lowered());
            assertThat(nicenessOn(work -> loop.offload(work, _ -> {}))).isEqualTo(niceness());
        }
    }

    @Test
    void onlyTheNamedThreadsGiveWayAndNoFurtherEachTime() throws Exception {
        try (NettyLoop named = NettyLoop.start("yielding-1");
                NettyLoop other = NettyLoop.start("unyielding-1")) {
            assertThat(nicenessOn(named::execute)).isEqualTo(nicenessOn(other::execute));

            LowPriority.forThreads(List.of("yielding"));
            LowPriority.forThreads(List.of("yielding"));

            assertThat(nicenessOn(named::execute)).isEqualTo(lowered());
            assertThat(nicenessOn(other::execute)).isEqualTo(niceness());
        }
    }

    private static int lowered() throws IOException {
        return Math.min(niceness() + 10, 19);
    }

    private static int nicenessOn(Executor thread) throws Exception {
        FutureTask<Integer> reading = new FutureTask<>(ChoreTest::niceness);
        thread.execute(reading);
        return reading.get();
    }

    private static int niceness() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
    }
}
