package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.log.Storage;
import dev.vatline.log.store.RocksCheckpoints;
import dev.vatline.node.migration.CannotMigrateException;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder that this release cannot take must stay as it is, for the release that wrote it. */
class RefusedFolderTest {
    private static final Instant NOW = Instant.parse("2030-01-02T00:00:00Z");

    @ParameterizedTest
    @ValueSource(strings = {"format-1", "format-2-keys"})
    void aKernelThatWasNotedToHaveLostHistoryIsRefusedAndNoFileChanges(String name, @TempDir Path data)
            throws IOException {
        SavedFolders.copy(name, data);
        Storage folder = new Storage(new RealDisk(data), new RocksCheckpoints());
        folder.save("lost-history-1", new byte[] {'!'});
        Map<Path, ByteBuffer> before = SavedFolders.contents(data);

        assertThatThrownBy(() -> SavedCluster.lone(data, NOW))
                .isInstanceOf(CannotMigrateException.class)
                .hasMessageContainingAll("kernel 1", "has changed nothing", "vatline abandon");
        assertThat(SavedFolders.contents(data)).isEqualTo(before);

        folder.save("lost-history-1", new byte[0]);
        try (var cluster = SavedCluster.lone(data, NOW)) {
            cluster.runUntil(() -> cluster.drivers().count() == 2);
        }
    }
}
