package dev.vatline.platform.inject;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.disk.Disk;
import dev.vatline.platform.disk.RealDisk;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowDiskTest {
    private static final long SYNC_NANOS = 20_000_000;

    @TempDir
    Path folder;

    /** A lower bound holds however busy the machine is. */
    @Test
    void aFileAndItsFolderEachWaitAndStillReachTheDisk() {
        Disk inner = new RealDisk(folder, () -> SYNC_NANOS).folder("inner");

        long startNanos = System.nanoTime();
        inner.replace("file", new byte[] {1, 2, 3});

        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(2 * SYNC_NANOS);
        assertThat(folder.resolve("inner/file")).hasBinaryContent(new byte[] {1, 2, 3});
    }

    @Test
    void conditionsSlowTheOpenDiskOfOneNodeForAsLongAsTheyHold() throws Exception {
        Path file = folder.resolve("conditions");
        set(file, Conditions.NONE);
        RealDisk named = SlowDisk.ifInjected(new RealDisk(folder), new Injection(file, "eu-1", "eu"))
                .folder("inner");
        RealDisk other = SlowDisk.ifInjected(new RealDisk(folder), new Injection(file, "eu-2", "eu"));

        set(file, Conditions.NONE.withSyncMillis("eu-1", 20));
        assertThat(named.leastSyncNanos().getAsLong()).isEqualTo(SYNC_NANOS);
        assertThat(other.leastSyncNanos().getAsLong()).isZero();

        set(file, Conditions.NONE);
        assertThat(named.leastSyncNanos().getAsLong()).isZero();
    }

    private static void set(Path file, Conditions conditions) throws Exception {
        new ConditionsFile(Map.of(), conditions, false).write(file);
    }
}
