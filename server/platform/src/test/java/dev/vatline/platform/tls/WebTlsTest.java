package dev.vatline.platform.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebTlsTest {
    @TempDir
    Path folder;

    @Test
    void takesACertificateWithItsOwnKeyAndNamesAnyOtherPair() throws IOException {
        Authority authority = Authority.create(folder, Instant.now());
        Authority.Issued one = authority.issue("one", List.of("localhost"), folder, Instant.now());
        Authority.Issued other = authority.issue("other", List.of(), folder, Instant.now());
        Path empty = Files.createFile(folder.resolve("empty.pem"));

        assertThat(WebTls.triedContext(one.certificate(), one.key()).isServer()).isTrue();
        assertThatThrownBy(() -> WebTls.triedContext(one.certificate(), other.key()))
                .hasMessageContaining("other.key is not the key of");
        assertThatThrownBy(() -> WebTls.triedContext(empty, one.key())).hasMessageContaining("empty.pem");
    }

    @Test
    void refusesAKeyThatEveryUserCanRead() throws IOException {
        Authority.Issued site = Authority.create(folder, Instant.now()).issue("site", List.of(), folder, Instant.now());
        Files.setPosixFilePermissions(site.key(), PosixFilePermissions.fromString("rw-r--r--"));

        assertThatThrownBy(() -> WebTls.triedContext(site.certificate(), site.key()))
                .hasMessageContaining("site.key holds a secret");
    }
}
