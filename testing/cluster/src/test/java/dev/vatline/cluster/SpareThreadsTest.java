package dev.vatline.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareThreadsTest {
    @Test
    void theTightestLimitCounts(@TempDir Path root) throws IOException {
        assertThat(SpareThreads.under(root)).isEqualTo(Long.MAX_VALUE);

        write(root, "proc/loadavg", "0.75 1.46 9.31 5/768 26058");
        write(root, "proc/sys/kernel/pid_max", "32768");
        write(
                root,
                "proc/self/limits",
                "Max processes             unlimited            unlimited            processes");
        assertThat(SpareThreads.under(root)).isEqualTo(32_000);

        write(
                root,
                "proc/self/limits",
                "Max processes             20768                unlimited            processes");
        assertThat(SpareThreads.under(root)).isEqualTo(20_000);

        write(root, "proc/self/cgroup", "0::/user.slice/session.scope");
        write(root, "sys/fs/cgroup/user.slice/session.scope/pids.max", "max");
        write(root, "sys/fs/cgroup/user.slice/pids.max", "10813");
        write(root, "sys/fs/cgroup/user.slice/pids.current", "13");
        assertThat(SpareThreads.under(root)).isEqualTo(10_800);
    }

    private static void write(Path root, String name, String line) throws IOException {
        Path file = root.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, line + "\n");
    }
}
