package dev.vatline.cli.cluster;

import static dev.vatline.bench.load.BundledProgram.EXAMPLES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.cluster.Folders;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.examples.settlement.Bank;
import dev.vatline.examples.settlement.Branch;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Unpacks the archive away from the checkout, and runs a local cluster from it as the manual says. */
class ReleaseIT {
    @TempDir
    Path folder;

    private Launcher vatline;

    @BeforeEach
    void unpack() throws Exception {
        Path home = Files.createDirectory(folder.resolve("some where"));
        Process tar = new ProcessBuilder("tar", "xzf", System.getProperty("vatline.archive"), "--strip-components=1")
                .directory(home.toFile())
                .start();
        assertThat(tar.waitFor()).isZero();
        assertThat(home.resolve("vatline.service")).exists();
        vatline = new Launcher(Files.createSymbolicLink(folder.resolve("link"), home.resolve("vatline")), folder);
    }

    @AfterEach
    void stop() throws Exception {
        vatline.succeed("cluster down --delete");
    }

    @Test
    @Timeout(600)
    void aClusterIsStartedBrokenBackedUpAndRestored() throws Exception {
        assertThat(vatline.run("status").output()).contains("no local cluster is running");
        // Nodes need no temporary folder to run RocksDB's library from.
        vatline.succeed("cluster up --nodes 3 --spread --delay 2 --java-option=-Djava.io.tmpdir=/proc");
        assertThat(vatline.run("cluster up").output()).contains("already running");
        LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
        assertThat(deposit(cluster)).isEqualTo(1);

        assertThat(vatline.run("cluster kill eu-1 nobody"))
                .isEqualTo(new Launcher.Ran(1, "vatline: there is no node \"nobody\"; they run from eu-1 to asia-1\n"));
        vatline.succeed("cluster partition us");
        assertThat(deposit(cluster)).isEqualTo(2);
        vatline.succeed("cluster heal");
        vatline.succeed("cluster destroy us-1");
        JsonNode status = vatline.run("cluster status --json").json();
        assertThat(status.findValuesAsString("state")).containsExactly("running", "stopped", "running");
        vatline.succeed("cluster restart us-1");
        vatline.succeed("status --wait 120");

        vatline.succeed("cluster down");
        List<LocalNode> nodes = cluster.nodes();
        assertThat(nodes).noneMatch(LocalNode::isRunning);
        nodes.forEach(node -> Folders.copy(node.dataFolder(), folder.resolve(node.name())));
        vatline.succeed("cluster up");
        assertThat(deposit(cluster)).isEqualTo(3);

        vatline.succeed("cluster destroy eu us asia");
        nodes.forEach(node -> Folders.copy(folder.resolve(node.name()), node.dataFolder()));
        vatline.succeed("cluster up");
        assertThat(deposit(cluster)).isEqualTo(3);
    }

    private static long deposit(LocalCluster cluster) {
        try (Client client = Client.connect(cluster.clientOptions("eu"))) {
            EXAMPLES.deploy(client);
            Bank bank = client.getOrCreate("bank", Bank.class, EXAMPLES.blueprint(Branch.class));
            bank.open("ann");
            return client.await(bank.account("ann").deposit(1));
        }
    }
}
