package dev.vatline.cli.cluster;

import static dev.vatline.bench.load.BundledProgram.EXAMPLES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.cli.archive.Stores;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.examples.settlement.Bank;
import dev.vatline.examples.settlement.Branch;
import dev.vatline.node.archive.ArchiveStore;
import dev.vatline.platform.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operate/backup.md on real processes: archives among payments and crashes, and restores to three chosen times. */
class ArchiveIT {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @TempDir
    Path folder;

    @Test
    @Timeout(400)
    void aFolderRestoresThreeTimesWithAllTheMoneyAndRefusesWhatIsWrong() throws Exception {
        Launcher vatline = Launcher.packaged(folder);
        archiveAndRestore(vatline, "saved", ClusterPlan.of(BackupIT.BANKS));

        assertThat(vatline.run("restore saved --check").output()).contains("needs --at and --key");
        assertThat(vatline.run("restore saved --check --at 19:57 --key ops.key").output())
                .contains("is not a time");
        assertThat(vatline.run("restore saved --check --at latest --key ops.pub")
                        .output())
                .contains("not a private key");
        assertThat(vatline.run("archive follow s3://backups/settlement --encrypt-to ops.pub")
                        .output())
                .contains("is an address", ".toml");
        Path volume = Files.createDirectory(folder.resolve("volume"));
        ProcessBuilder check = vatline.command("restore saved --check --at latest --key ops.key");
        check.environment().put("TMPDIR", volume.toString());
        try (var output = check.redirectErrorStream(true).start().inputReader()) {
            assertThat(output.readAllAsString()).contains(" in " + volume.resolve("vatline-cut"), "is intact");
        }
        vatline.succeed("archive key other.key other.pub");
        assertThat(vatline.run("restore saved --check --at latest --key other.key")
                        .output())
                .contains("for another key");
        try (Stream<Path> files = Files.walk(folder.resolve("saved/full"))) {
            Path segment = files.filter(Files::isRegularFile).findFirst().orElseThrow();
            byte[] bytes = Files.readAllBytes(segment);
            assertThat(new String(bytes, StandardCharsets.ISO_8859_1)).doesNotContain("bank-0");
            bytes[bytes.length / 2] ^= 1;
            Files.write(segment, bytes);
            assertThat(vatline.run("archive unpack saved plain --at latest --key ops.key")
                            .output())
                    .contains(folder.resolve("saved").relativize(segment) + " cannot be decrypted");
        }
    }

    @Test
    @Timeout(400)
    void aBucketRestoresThreeTimesWithAllTheMoneyAndNeedsItsSecret() throws Exception {
        Launcher vatline = Launcher.packaged(folder);
        try (S3Server server = new S3Server(folder.resolve("s3"))) {
            String settings = server.bucketFile();
            PrivateFiles.create(folder.resolve("bucket.toml"), settings);
            archiveAndRestore(
                    vatline,
                    "bucket.toml",
                    ClusterPlan.of(BackupIT.BANKS)
                            .regions(ClusterPlan.USUAL_REGIONS)
                            .replicas(3)
                            .spread(true)
                            .runningAhead(true));

            ArchiveStore store = Stores.open(folder.resolve("bucket.toml"));
            String cut = store.list("cuts").getFirst();
            assertThat(store.has(cut)).isTrue();
            store.delete(List.of(cut));
            store.delete(List.of(cut));
            assertThat(store.has(cut)).isFalse();
            assertThat(store.get(cut)).isEmpty();
            assertThat(store.list("cuts")).isNotEmpty().doesNotContain(cut);

            PrivateFiles.create(folder.resolve("wrong.toml"), settings.replace("only-for", "not-for"));
            assertThat(vatline.run("archive list wrong.toml").output())
                    .contains("cannot read s3://backups/settlement/cluster", "403");
            PrivateFiles.create(folder.resolve("bare.toml"), settings.replaceAll("secret_key.*", ""));
            assertThat(vatline.run("archive list bare.toml").output()).contains("needs a text for secret_key");
        }
    }

    private void archiveAndRestore(Launcher vatline, String archive, ClusterPlan plan) throws Exception {
        vatline.succeed("archive key ops.key ops.pub");
        List<Instant> times;
        try (LocalCluster cluster = LocalCluster.start(plan);
                Client client = Client.connect(cluster.clientOptions("eu").named("teller"))) {
            times = BackupIT.amongPayments(client, () -> follow(vatline, cluster, client, archive));
            vatline.succeed("archive forget" + BackupIT.connecting(cluster) + cluster.tokenFile());
        }
        assertThat(vatline.succeed("archive list " + archive).output())
                .contains(" cuts")
                .doesNotContain("gap");
        vatline.succeed("export %s cut.db --at %s --key ops.key".formatted(archive, times.getFirst()));
        for (Instant time : times) {
            vatline.succeed("restore %s --at %s --key ops.key".formatted(archive, time));
            try {
                vatline.succeed("cluster up");
                try (LocalCluster local = LocalCluster.open(folder.resolve("cluster"))) {
                    BackupIT.audit(local);
                    assertThat(marksIn(local))
                            .as("the marks from before %s", time)
                            .isEqualTo(times.indexOf(time) + 1);
                }
            } finally {
                vatline.run("cluster down");
            }
        }
    }

    /** Returns a time after each of three cuts, each of which follows one more mark. A node is dead at the second and the third. */
    private List<Instant> follow(Launcher vatline, LocalCluster cluster, Client client, String archive)
            throws Exception {
        Path output = folder.resolve("follow.txt");
        Process archiver = vatline.command("archive follow " + archive + " --encrypt-to ops.pub --cut-every 1s"
                        + BackupIT.connecting(cluster) + cluster.tokenFile())
                .redirectOutput(output.toFile())
                .start();
        try {
            List<Instant> times = new ArrayList<>();
            for (int step = 0; step < BackupIT.BANKS; step++) {
                List<LocalNode> victims =
                        step == 0 ? List.of() : List.of(cluster.nodes().get(step));
                victims.forEach(LocalNode::kill);
                client.await(client.create("mark-" + step, Bank.class, EXAMPLES.blueprint(Branch.class)), PATIENCE);
                long before = cutsIn(output);
                BackupIT.await(() -> cutsIn(output) > before + 1 || !archiver.isAlive());
                assertThat(archiver.isAlive()).as(Files.readString(output)).isTrue();
                times.add(Instant.now());
                victims.forEach(LocalNode::start);
                cluster.awaitHealthy(PATIENCE);
            }
            return times;
        } finally {
            archiver.destroyForcibly().waitFor();
        }
    }

    private static int marksIn(LocalCluster cluster) {
        try (Client client = Client.connect(cluster.clientOptions("eu"))) {
            return client.await(client.list("mark-", "", 10), PATIENCE).size();
        }
    }

    private static long cutsIn(Path output) throws IOException {
        return Files.readAllLines(output).stream()
                .filter(line -> line.contains("Stored the cut"))
                .count();
    }
}
