package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.base.Versions;
import dev.vatline.log.DataFolder;
import dev.vatline.log.Storage;
import dev.vatline.log.store.RocksCheckpoints;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.migration.FolderCheck;
import dev.vatline.node.migration.Migrations;
import dev.vatline.platform.disk.RealDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterVersionTest {
    private static final Instant NOW = Instant.parse("2030-01-01T01:00:00Z");

    @TempDir
    Path data;

    @ParameterizedTest
    @ValueSource(strings = {"format-2-in-flight", "format-3-in-flight", "format-4-services"})
    void aClusterOfAnyReleaseBeforeTheLastOpensAtVersionFive(String name) throws IOException {
        SavedFolders.copy(name, data);
        try (var cluster = SavedCluster.replicated(data, NOW)) {
            cluster.settle();

            assertThat(cluster.charters().map(ClusterMetadata::clusterVersion)).containsOnly(Versions.V5);
        }
    }

    /** These never changed their maps, so only their configurations have the token. */
    @ParameterizedTest
    @ValueSource(strings = {"format-1-replicated", "format-2-replicated"})
    void aFirstTokenThatNoFolderHasStaysTheAdministrator(String name) throws IOException {
        SavedFolders.copy(name, data);
        try (var cluster = SavedCluster.replicated(data, NOW)) {
            cluster.settle();

            assertThat(cluster.charters())
                    .allMatch(metadata -> metadata.tokens().size() == 1);
            cluster.raiseTo(Versions.V6);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-3-in-flight", "format-4-services"})
    void aFolderFromBeforeVersionFivePassesItsCheckOnlyOnceItsNodeHasStopped(String name) throws IOException {
        SavedFolders.copy(name, data);
        Path folder = data.resolve("east-0");
        ClusterMetadata metadata = Migrations.readCharter(DataFolder.load(folder, ClusterMetadata.FILE));
        try (var lock = FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lock.lock()) {
            assertThatThrownBy(() -> FolderCheck.require(folder, metadata))
                    .hasMessageContaining("Raise the version to 5");
        }
        assertThat(FolderCheck.require(folder, metadata))
                .anyMatch(note -> note.contains("Stop every node before you start any"));
    }

    @Test
    void theCheckOfARunningNodeSaysWhatItDidNotCheck() throws IOException {
        SavedFolders.copy("format-5-services", data);
        Path folder = data.resolve("east-0");
        ClusterMetadata metadata = Migrations.readCharter(DataFolder.load(folder, ClusterMetadata.FILE));
        try (var lock = FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lock.lock()) {
            assertThat(FolderCheck.beforeInstalling(folder, metadata))
                    .singleElement()
                    .asString()
                    .startsWith("Warning:")
                    .contains("its programs were not checked", "`vatline cluster-version`");
        }
    }

    @Test
    void aNodeDoesNotStartInAClusterThatHasLeftItsReleaseBehind() throws IOException {
        ClusterMetadata later;
        try (var cluster = SavedCluster.lone(data, NOW)) {
            cluster.settle();
            later = cluster.charters().findFirst().orElseThrow().withClusterVersion(Versions.OF_RELEASE.newest() + 1);
        }
        new Storage(new RealDisk(data), new RocksCheckpoints()).save(ClusterMetadata.FILE, later.encode());
        Map<Path, ByteBuffer> before = SavedFolders.contents(data);

        assertThatThrownBy(() -> SavedCluster.lone(data, NOW)).hasMessageContaining("Run a later release");
        assertThat(SavedFolders.contents(data)).isEqualTo(before);
    }
}
