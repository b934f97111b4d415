package dev.vatline.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.node.NodeProcess;
import dev.vatline.node.backup.Backup;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.config.ConfigFile;
import dev.vatline.platform.tls.Authority;
import dev.vatline.simulator.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The folders that {@code node --check} and a node's start both refuse. */
class NodeCheckTest {
    @TempDir
    Path folder;

    @BeforeEach
    void issueACertificate() {
        Authority.create(folder, Instant.now()).issue("ann", List.of(), folder, Instant.now());
    }

    @Test
    void aFolderThatWasFoundedWithOtherSettingsIsRefusedWhetherOrNotItsNodeRuns() throws IOException {
        try (var _ = NodeProcess.openData(ConfigFile.read(configure("data", 1)))) {
            assertThat(check("data", 1)).isZero();
            assertThatThrownBy(() -> check("data", 2)).hasMessageContaining("belongs to");
        }
        assertThatThrownBy(() -> check("data", 2)).hasMessageContaining("belongs to");
    }

    @Test
    void aPlainFileOrAPathThroughOneIsRefused() throws IOException {
        assertThatThrownBy(() -> check("ann.pem", 1)).hasMessageContaining("is not a folder");
        assertThatThrownBy(() -> check("ann.pem/data", 1)).hasMessageContaining("is not a folder");
        assertThat(check("new/data", 1)).isZero();
        assertThat(folder.resolve("new")).doesNotExist();
    }

    @Test
    void aFolderWhoseRestoreWasInterruptedIsRefused() throws IOException {
        World world = World.plan().regions("east").start();
        Backup.take(world.operator("east"), world::await, folder.resolve("backup"), 1, world.now(), (_, _, _) -> {});
        Restore backup = Restore.open(folder.resolve("backup"));
        try (var data = NodeProcess.openData(ConfigFile.read(configure("data", 1)))) {
            assertThatThrownBy(() ->
                            backup.fill(data.storage(), world.node("east-0").metadata(), "east-0", 1, _ -> {
                                throw new IllegalStateException("killed");
                            }))
                    .hasMessage("killed");
        }

        assertThatThrownBy(() -> check("data", 1)).hasMessageContaining("has not finished");
    }

    private int check(String data, int kernels) throws IOException {
        return CommandLine.populateCommand(
                        new NodeCommand(), "--check", configure(data, kernels).toString())
                .call();
    }

    private Path configure(String data, int kernels) throws IOException {
        return Files.writeString(folder.resolve("ann.toml"), """
                name = "ann"
                data = "%s"
                tls = { authority = "authority.pem", certificate = "ann.pem", key = "ann.key" }
                [cluster]
                name = "test"
                replicas = 1
                development = true
                kernels_per_node = %d
                nodes = [{ name = "ann", region = "eu", address = "127.0.0.1:7400" }]
                """.formatted(data, kernels));
    }
}
