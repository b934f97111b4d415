package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.log.ReplicaStatus;
import dev.vatline.log.Storage;
import dev.vatline.log.store.RocksCheckpoints;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.ClusterVersion;
import dev.vatline.platform.disk.RealDisk;
import dev.vatline.simulator.network.SimulatedNetwork.Cut;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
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
    @ValueSource(strings = {"format-2-in-flight", "format-3-in-flight"})
    void risesOnlyOnceEveryNodeHasItAndThenStays(String name) throws IOException {
        SavedFolders.copy(name, data);
        try (var cluster = SavedCluster.replicated(data, NOW)) {
            // Restarted replicas wait until all have answered. The map has yet to hear from anyone then.
            cluster.runUntil(() -> cluster.replicas()
                            .filter(replica -> replica.group() == Charter.KEEPERS
                                    && replica.term() > 0
                                    && replica.role() != ReplicaStatus.Role.WAITING)
                            .count()
                    == 3);
            Cut cut = cluster.cutOff(cluster.host(2));
            cluster.run(Duration.ofSeconds(20));
            assertThat(cluster.replicas())
                    .anyMatch(replica -> replica.group() == Charter.KEEPERS && replica.isServing());
            assertThat(cluster.charters().map(Charter::clusterVersion)).containsOnly(ClusterVersion.UNRECORDED);

            cut.mend();
            cluster.runUntil(
                    () -> cluster.charters().allMatch(charter -> charter.clusterVersion() == ClusterVersion.SUPPORTED));
            var status = (AdminReply.Reports) cluster.ask(new AdminRequest.Status());
            assertThat(status.clusterVersion()).isEqualTo(ClusterVersion.SUPPORTED);
            cluster.settle();
        }
        try (var cluster = SavedCluster.replicated(data, NOW.plusSeconds(600))) {
            cluster.settle();
            cluster.cutOff(cluster.host(2));
            cluster.run(Duration.ofSeconds(20));
            assertThat(cluster.charters().map(Charter::clusterVersion)).containsOnly(ClusterVersion.SUPPORTED);
        }
    }

    @Test
    void aNodeDoesNotStartInAClusterThatHasLeftItsReleaseBehind() throws IOException {
        Charter later;
        try (var cluster = SavedCluster.lone(data, NOW)) {
            cluster.settle();
            later = cluster.charters().findFirst().orElseThrow().withClusterVersion(ClusterVersion.SUPPORTED + 1);
        }
        new Storage(new RealDisk(data), new RocksCheckpoints()).save(Charter.FILE, later.encode());
        Map<Path, ByteBuffer> before = SavedFolders.contents(data);

        assertThatThrownBy(() -> SavedCluster.lone(data, NOW)).hasMessageContaining("Run a later release");
        assertThat(SavedFolders.contents(data)).isEqualTo(before);
    }
}
