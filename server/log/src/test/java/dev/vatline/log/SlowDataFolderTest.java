package dev.vatline.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.store.Checkpoint;
import dev.vatline.platform.disk.RealDisk;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowDataFolderTest {
    @TempDir
    Path path;

    @Test
    void aCheckpointOpensOnASlowDisk() {
        try (DataFolder folder = DataFolder.open(path, "cluster", "node");
                Checkpoint checkpoint = folder.storage()
                        .checkpoints()
                        .open(new RealDisk(((RealDisk) folder.storage().disk()).path(), () -> 1)
                                .folder("checkpoint"))) {
            assertThat(checkpoint.get(new byte[] {1})).isNull();
            assertThat(path.resolve("checkpoint")).isNotEmptyDirectory();
        }
    }
}
