package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.cluster.Folders;
import dev.vatline.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The secrets of a node that is set up as the manual says. */
@Timeout(300)
class OneNodeIT {
    private final String address = Ports.free(1).getFirst().toString();

    @TempDir
    Path folder;

    private Launcher vatline;
    private Process node;

    @BeforeEach
    void found() throws Exception {
        vatline = Launcher.packaged(folder);
        vatline.succeed("authority create secrets eu-1");
        configure("");
        start();
        vatline.succeed("init node.toml first");
    }

    @AfterEach
    void stop() throws InterruptedException {
        node.destroy();
        node.waitFor();
    }

    @Test
    void aRevokedFirstTokenFoundsNothingOnAnEmptyFolder() throws Exception {
        revoke("first");
        assertThat(vatline.succeed("init node.toml second").output()).contains("already founded");
        loseTheFolder();
        start();

        assertThat(vatline.run("init node.toml first --wait 1").output()).contains("founds no cluster");
        assertThat(vatline.succeed("init node.toml third").output()).contains("Founded");
        assertThat(vatline.run("status" + as("first")).output()).contains("not known, or has been revoked");
    }

    @Test
    void aRevokedFirstTokenDoesNotComeBackWithASecondRestore() throws Exception {
        vatline.succeed("backup saved" + as("first"));
        String lines = vatline.succeed("restore saved --check").output();
        loseTheFolder();
        configure(lines.substring(lines.indexOf("restored = ")));
        vatline.succeed("restore saved node.toml");
        start();
        String founded = vatline.succeed("init node.toml new").output();
        revoke("new");
        loseTheFolder();

        vatline.succeed("restore saved node.toml");
        start();
        assertThat(vatline.run("status --wait 5" + as("new")).output()).contains("knows no token");
        assertThat(vatline.succeed("init node.toml twin").output())
                .contains("id = ")
                .doesNotContain(founded.substring(founded.indexOf("id = ")));

        loseTheFolder();
        configure(lines.substring(lines.indexOf("restored = ")) + founded.substring(founded.indexOf("id = ")));
        assertThat(vatline.run("restore saved node.toml").output())
                .contains("has cluster.id")
                .doesNotContain("Restored");
    }

    private void revoke(String firstToken) throws Exception {
        vatline.succeed("token create second second --role administer" + as(firstToken));
        vatline.succeed("token revoke admin" + as("second"));
    }

    private void loseTheFolder() throws InterruptedException {
        stop();
        Folders.delete(folder.resolve("data"));
    }

    private void configure(String lines) throws IOException {
        Files.writeString(folder.resolve("node.toml"), """
                name = "eu-1"
                data = "data"
                tls = { authority = "secrets/authority.pem", certificate = "secrets/eu-1.pem", key = "secrets/eu-1.key" }

                [cluster]
                name = "tidewater"
                replicas = 1
                development = true
                kernels_per_node = 1
                nodes = [{ name = "eu-1", region = "eu", address = "%s" }]
                %s
                """.formatted(address, lines));
    }

    private void start() throws IOException {
        var builder = new ProcessBuilder(vatline.script().toString(), "node", "node.toml")
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("node.log").toFile());
        builder.environment().put("VATLINE_STATE", folder.toString());
        builder.environment().put("VATLINE_JAVA_OPTIONS", "-Xmx384m");
        node = builder.start();
    }

    private String as(String token) {
        return " --connect " + address + " --authority secrets/authority.pem --token-file " + token;
    }
}
