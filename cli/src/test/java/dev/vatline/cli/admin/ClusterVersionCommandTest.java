package dev.vatline.cli.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ClusterVersionCommandTest {
    @Test
    void aRaiseThatWouldEndItsOwnTokenIsRefusedBeforeItConnects(@TempDir Path folder) throws IOException {
        Path token = Files.writeString(Files.createTempFile(folder, "old", ".token"), "vat_abc");
        var command = CommandLine.populateCommand(
                new ClusterVersionCommand(),
                "--raise-to=6",
                "--connect=127.0.0.1:1",
                "--authority=unread.pem",
                "--token-file=" + token);

        assertThatThrownBy(command::call).hasMessageContaining("vatline token create --holder");
    }
}
