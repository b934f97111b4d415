package dev.vatline.platform.inject;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.disk.Disk;
import dev.vatline.platform.disk.RealDisk;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowDiskTest {
    private static final long SYNC_NANOS = 20_000_000;

    @TempDir
    Path folder;

    /** A lower bound holds however busy the machine is. */
    @Test
    void aFileAndItsFolderEachWaitAndStillReachTheDisk() {
        Disk inner = new RealDisk(folder, SYNC_NANOS).folder("inner");

        long startNanos = System.nanoTime();
        inner.replace("file", new byte[] {1, 2, 3});

        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(2 * SYNC_NANOS);
        assertThat(folder.resolve("inner/file")).hasBinaryContent(new byte[] {1, 2, 3});
    }
}
