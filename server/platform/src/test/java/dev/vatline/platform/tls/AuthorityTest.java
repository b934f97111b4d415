package dev.vatline.platform.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityTest {
    @TempDir
    Path folder;

    private final Instant now = Instant.now();
    private Authority authority;
    private Authority.Issued ann;

    @BeforeEach
    void create() {
        authority = Authority.create(folder, now);
        ann = authority.issue("ann", List.of("localhost", "127.0.0.1"), folder, now);
    }

    @Test
    void aCertificateNamesItsNode() {
        assertThat(ann.load().nodeName()).isEqualTo("ann");
    }

    @Test
    void keysArePrivateAndOneThatIsNotIsRefused() throws Exception {
        for (Path key : List.of(ann.key(), folder.resolve("authority.key"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
                    .isEqualTo("rw-------");
        }
        Files.setPosixFilePermissions(ann.key(), PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(ann::load).hasMessageContaining("chmod 600");
    }

    @Test
    void aShortCertificateIsRefusedOnceItHasExpired() {
        Duration life = Duration.ofDays(7);
        Authority.Issued fresh = authority.issue("fresh", List.of(), folder, now, life);
        Authority.Issued old = authority.issue("old", List.of(), folder, now.minus(life.plusHours(1)), life);
        var trusted = new TrustedAuthorities(Pem.certificates(authority.certificateFile()));

        assertThat(trusted.objection(Pem.certificates(fresh.certificate()))).isEmpty();
        assertThat(trusted.objection(Pem.certificates(old.certificate()))).isPresent();
    }

    @Test
    void nothingIsEverReplaced() {
        assertThatThrownBy(() -> Authority.create(folder, now)).hasMessageContaining("already holds an authority");
        assertThatThrownBy(() -> authority.issue("ann", List.of(), folder, now)).hasMessageContaining("already holds");
        assertThatThrownBy(() -> authority.issue("../ann", List.of(), folder, now))
                .hasMessageContaining("is not a node name");
    }

    @Test
    void filesThatDoNotBelongTogetherAreNamed() {
        Authority.Issued bob = authority.issue("bob", List.of(), folder, now);
        assertThatThrownBy(() -> Tls.forNode(ann.authority(), ann.certificate(), bob.key()))
                .hasMessage(bob.key() + " is not the key of " + ann.certificate());
        Path other = Authority.create(folder.resolve("other"), now).certificateFile();
        assertThatThrownBy(() -> Tls.forNode(other, ann.certificate(), ann.key()))
                .hasMessageContaining("was not issued by");
        assertThatThrownBy(() -> Tls.forNode(ann.authority(), ann.key(), ann.key()))
                .hasMessageContaining("BEGIN CERTIFICATE");
        Authority.Issued old = authority.issue("old", List.of(), folder, now.minus(Authority.NODE_LIFE.plusDays(1)));
        assertThatThrownBy(old::load).hasMessageContaining("is valid only from");
    }
}
