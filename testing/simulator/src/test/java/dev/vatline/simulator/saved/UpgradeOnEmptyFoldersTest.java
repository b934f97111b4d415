package dev.vatline.simulator.saved;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.drive.KernelDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The releases kept no record of which kernels had begun, and some replicas are missing at the first start after them. */
class UpgradeOnEmptyFoldersTest {
    private static final Instant NOW = Instant.parse("2030-01-02T00:00:00Z");

    @TempDir
    Path data;

    @TempDir
    Path aside;

    @ParameterizedTest
    @ValueSource(strings = {"format-1-replicated", "format-2-replicated"})
    void aKernelWhoseReplicasAreAllMissingIsNotFoundedAgain(String name) throws IOException {
        SavedFolders.copy(name, data);
        for (int node = 0; node < 3; node++) {
            Files.move(data.resolve("east-" + node + "/replica-1"), aside.resolve("of-" + node));
        }
        for (int starts = 0; starts < 2; starts++) {
            try (var cluster = SavedCluster.replicated(data, NOW.plus(Duration.ofHours(starts)))) {
                cluster.skip(Duration.ZERO);
                assertThat(cluster.drivers().map(KernelDriver::id)).containsExactlyInAnyOrder(0, 2);
                var status = (AdminReply.Reports) cluster.ask(new AdminRequest.Status());
                assertThat(status.nodes().stream().flatMap(node -> node.replicas().stream()))
                        .filteredOn(replica -> replica.group() == 1)
                        .hasSize(3)
                        .allMatch(replica ->
                                replica.term() == 0 && replica.problem().contains("had begun"));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-1", "format-2-keys"})
    void aKernelWhoseSingleReplicaIsMissingIsNotFoundedAgain(String name) throws IOException {
        SavedFolders.copy(name, data);
        Files.move(data.resolve("replica-1"), aside.resolve("real"));
        try (var cluster = SavedCluster.lone(data, NOW)) {
            cluster.skip(Duration.ZERO);
            assertThat(cluster.drivers().map(KernelDriver::id)).containsExactly(0);
        }

        Files.move(data.resolve("replica-1"), aside.resolve("empty"));
        Files.move(aside.resolve("real"), data.resolve("replica-1"));
        try (var cluster = SavedCluster.lone(data, NOW.plus(Duration.ofHours(1)))) {
            cluster.skip(Duration.ZERO);
            assertThat(cluster.drivers().map(KernelDriver::id)).containsExactlyInAnyOrder(0, 1);
        }
    }
}
