package dev.vatline.platform.netty;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.platform.Accepted;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Peer;
import dev.vatline.platform.tls.Authority;
import dev.vatline.platform.tls.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Certificates and authorities that change under a listening node. */
class RotationTest extends TwoNodes {
    @Test
    void theAuthorityIsReplacedInThreeSteps() throws Exception {
        listen(collecting());
        Connection first = dial(ann);
        Inbox heard = arrival().inbox();
        Path next = folder.resolve("next");
        Authority authority = Authority.create(next, Instant.now());

        Files.writeString(folder.resolve("authority.pem"), Files.readString(authority.certificateFile()), APPEND);
        for (String name : List.of("ann", "bob")) {
            authority.issue(name, List.of(), next, Instant.now());
            install("next/" + name + ".pem", "next/" + name + ".key");
            assertBothConnect();
        }
        first.send(numbered(1, 4));
        assertThat(numberOf(heard.next())).isEqualTo(1);

        install("next/authority.pem");
        assertThat(heard.reason()).isNotEmpty();
        assertBothConnect();
        assertThat(bob.summary().trusted()).hasSize(1).isEqualTo(ann.summary().vouching());
    }

    @Test
    void filesThatCannotBeUsedChangeNothing() throws Exception {
        listen(collecting());
        Authority.open(folder).issue("bob", List.of(), folder.resolve("next"), Instant.now());

        install("next/bob.pem");
        assertThat(bob.problem()).contains("bob.key is not the key of");
        assertBothConnect();

        install("next/bob.key");
        assertThat(bob.problem()).isEmpty();

        Files.copy(folder.resolve("ann.pem"), folder.resolve("bob.pem"), REPLACE_EXISTING);
        Files.copy(folder.resolve("ann.key"), folder.resolve("bob.key"), REPLACE_EXISTING);
        bob.refresh();
        assertThat(bob.problem()).endsWith("was not issued for bob");

        Files.writeString(folder.resolve("authority.pem"), "-----BEGIN CERTIFICATE-----\nMII", APPEND);
        bob.refresh();
        assertThat(bob.problem()).contains("has no whole");
        assertBothConnect();
    }

    @Test
    void anRsaKeyWithAChainToACompanysRootIsAccepted() throws Exception {
        issue("root", "/O=Bank/CN=Root", "");
        issue("middle", "/O=Bank/CN=Payments", " -CA root.pem -CAkey root.key");
        issue("cy", "/CN=cy/OU=Settlement/O=Bank", " -CA middle.pem -CAkey middle.key");
        Path authorities = folder.resolve("authority.pem");
        Files.writeString(authorities, Files.readString(folder.resolve("root.pem")), APPEND);
        var issued = new Authority.Issued(authorities, folder.resolve("cy.pem"), folder.resolve("cy.key"));
        assertThatThrownBy(issued::load).hasMessageContaining("lacks an intermediate");

        Files.writeString(issued.certificate(), Files.readString(folder.resolve("middle.pem")), APPEND);
        bob = issued.load();
        ann.refresh();
        listen(collecting());
        assertBothConnect();

        dial(bob);
        Accepted own = arrival().connection();
        assertThat(own.peer()).isEqualTo(new Peer.Node("cy"));
        assertThat(own.hasLikeCertificate()).isTrue();
        dial(ann);
        assertThat(arrival().connection().hasLikeCertificate()).isFalse();
    }

    @Test
    void aRenewalWithAKeyThatNoHandshakeCanUseLocksNobodyOut() throws Exception {
        listen(collecting());
        issue("bob", "ec -pkeyopt ec_paramgen_curve:P-521", "/CN=bob", " -CA authority.pem -CAkey authority.key");

        bob.refresh();

        assertThat(bob.problem()).contains("fails a handshake");
        assertBothConnect();
    }

    @Test
    void aNodesOwnClientsKeepTheAuthorityThatTheNodeKeeps() throws Exception {
        listen(collecting());
        Authority.create(folder.resolve("next"), Instant.now());
        install("next/authority.pem");
        assertThat(ann.problem()).isNotEmpty();

        dial(ann.asClient());

        assertThat(arrival().connection().peer()).isEqualTo(new Peer.Client());
    }

    private void issue(String name, String subject, String issuer) throws Exception {
        issue(name, "rsa:2048", subject, issuer);
    }

    private void issue(String name, String key, String subject, String issuer) throws Exception {
        String command = "openssl req -x509 -newkey %4$s -nodes -keyout %1$s.key -out %1$s.pem -subj %2$s%3$s"
                .formatted(name, subject, issuer, key);
        Process openssl = new ProcessBuilder(command.split(" ", -1))
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = openssl.inputReader().readAllAsString();
        assertThat(openssl.waitFor()).as(output).isZero();
    }

    private void install(String... files) throws IOException {
        for (String file : files) {
            Files.copy(folder.resolve(file), folder.resolve(Path.of(file).getFileName()), REPLACE_EXISTING);
        }
        ann.refresh();
        bob.refresh();
    }

    private void assertBothConnect() throws InterruptedException {
        for (Tls dialler : List.of(ann, client)) {
            dial(dialler).send(numbered(7, 4));
            assertThat(numberOf(arrival().inbox().next())).isEqualTo(7);
        }
    }
}
