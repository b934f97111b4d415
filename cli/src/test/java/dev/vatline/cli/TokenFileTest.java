package dev.vatline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class TokenFileTest {
    @TempDir
    Path folder;

    @Test
    void anEditorsMarksAreNoPartOfTheToken() throws IOException {
        assertThat(read("\uFEFFvat_abc \r\n", StandardCharsets.UTF_8, "rw-------"))
                .isEqualTo("vat_abc");
    }

    @Test
    void aFileThatHoldsSomethingElseIsNamedAndNotEchoed() {
        for (String text : new String[] {"", "vat_abc\nvat_def\n"}) {
            assertThatThrownBy(() -> read(text, StandardCharsets.UTF_8, "rw-------"))
                    .hasMessageContaining("token does not hold a token")
                    .hasMessageNotContaining("vat_abc");
        }
        assertThatThrownBy(() -> read("vat_abc", StandardCharsets.UTF_16, "rw-------"))
                .hasMessageContaining("as UTF-8");
    }

    @Test
    void aFileThatEveryUserCanReadIsRefused() {
        assertThatThrownBy(() -> read("vat_abc", StandardCharsets.UTF_8, "rw-r--r--"))
                .hasMessageContaining("chmod 600");
    }

    private String read(String text, Charset encoding, String permissions) throws IOException {
        Path file = Files.writeString(folder.resolve("token"), text, encoding);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(permissions));
        return CommandLine.populateCommand(
                        new ClusterOptions(), "--connect=127.0.0.1:1", "--authority=unread.pem", "--token-file=" + file)
                .operatorOptions()
                .token();
    }
}
