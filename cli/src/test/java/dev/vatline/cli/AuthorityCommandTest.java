package dev.vatline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityCommandTest {
    @TempDir
    Path folder;

    @Test
    void aRenewedCertificateKeepsTheHostsOfTheLastOne() throws Exception {
        run("authority", "create", at("secrets"), "ann", "--host", "ann.example", "--host", "127.0.0.1");
        // The first release kept no copy.
        Files.delete(folder.resolve("secrets/latest/ann.pem"));
        run("authority", "issue", at("secrets"), "ann", "--into", at("second"));
        assertThat(hosts("second")).containsExactly("ann.example", "127.0.0.1");

        run("authority", "issue", at("secrets"), "ann", "--into", at("third"), "--host", "moved.example");
        run("authority", "issue", at("secrets"), "ann", "--into", at("fourth"));
        assertThat(hosts("fourth")).containsExactly("moved.example");
    }

    private static void run(String... words) {
        assertThat(Main.commandLine(words).execute(words)).isZero();
    }

    private String at(String name) {
        return folder.resolve(name).toString();
    }

    private List<String> hosts(String name) throws Exception {
        try (InputStream file = Files.newInputStream(folder.resolve(name).resolve("ann.pem"))) {
            var certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(file);
            return certificate.getSubjectAlternativeNames().stream()
                    .map(host -> host.get(1).toString())
                    .toList();
        }
    }
}
