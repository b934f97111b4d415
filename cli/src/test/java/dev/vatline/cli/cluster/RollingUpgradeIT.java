package dev.vatline.cli.cluster;

import static dev.vatline.bench.load.BundledProgram.EXAMPLES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.examples.settlement.Bank;
import dev.vatline.examples.settlement.Branch;
import dev.vatline.kernel.store.Space;
import dev.vatline.log.DataFolder;
import dev.vatline.log.StoppedReplica;
import dev.vatline.log.store.OfflineRows;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.wire.ClusterMap;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs this release beside the audit's made-up next one, so it also fails once that patch no longer fits. */
class RollingUpgradeIT {
    private static final int SECOND_FORM = 100;

    @TempDir
    Path folder;

    @Test
    @Timeout(600)
    void aClientGoesOnWhileNodesAreUpgradedAndGoBack() throws Exception {
        Launcher old = Launcher.packaged(folder);
        Launcher next = buildNext(old);
        // On busy cores the balancer could put both kernels on one node, and no call would then cross between releases.
        ClusterPlan plan = ClusterPlan.of(2).regions(1).replicas(1).settings("[tuning]\nbalance = false");
        LocalCluster cluster = LocalCluster.prepare(plan, folder.resolve("cluster"));
        try {
            cluster.startAll(_ -> {});
            upgrade(cluster, old, next);
        } finally {
            cluster.killAll();
            cluster.close();
        }
    }

    private void upgrade(LocalCluster cluster, Launcher old, Launcher next) throws Exception {
        LocalNode first = cluster.nodes().getFirst();
        LocalNode second = cluster.nodes().getLast();
        // Its expiry is an alarm that only the migration will write again.
        try (Client absent = Client.connect(cluster.clientOptions("eu").named("absent"))) {
            EXAMPLES.deploy(absent);
        }
        try (Client client = Client.connect(cluster.clientOptions("eu").onKernel(0))) {
            Bank bank = client.create(
                    "bank", Bank.class, EXAMPLES.blueprint(Branch.class).onKernel(1));
            bank.open("ann");
            LongSupplier deposit = () -> client.await(bank.account("ann").deposit(1), Duration.ofMinutes(3));

            restart(second, next);
            assertThat(deposit.getAsLong()).isEqualTo(1);
            assertThat(old.run("cluster-version --raise-to 8").output()).contains("without version 8: eu-1");
            restart(second, old);
            restart(first, next);
            assertThat(deposit.getAsLong()).isEqualTo(2);
            restart(second, next);
            assertThat(deposit.getAsLong()).isEqualTo(3);
            assertThat(first.logFile()).content().doesNotContain("Reading version 8");

            old.succeed("cluster-version --raise-to 8");
            assertThat(deposit.getAsLong()).isEqualTo(4);
            assertThat(next.succeed("call bank account ann then deposit 1")
                            .json()
                            .asInt())
                    .isEqualTo(5);
            assertThat(Files.readString(first.logFile()) + Files.readString(second.logFile()))
                    .contains("Reading version 8 from a peer", "Reading version 8 from a client");

            Launcher.Ran tooLate = old.run("node --check " + first.configFile());
            assertThat(tooLate.output()).contains("Run a later release");
            assertThat(tooLate.exitCode()).isOne();
        }
        cluster.killAll();
        assertThat(latestMap(cluster).liveKernels())
                .hasSizeGreaterThanOrEqualTo(2)
                .flatMap(seat -> formsOfAlarms(cluster, seat))
                .containsOnly(SECOND_FORM);
        assertThat(old.run("node " + first.configFile()).output()).contains("Run a later release");
    }

    private Launcher buildNext(Launcher old) throws Exception {
        Path home = folder.resolve("next");
        var build = new ProcessBuilder(
                "../testing/audit/next-release/build",
                old.script().resolveSibling("lib").toString(),
                home.toString());
        build.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = build.redirectErrorStream(true).start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
        return new Launcher(home.resolve("vatline"), folder);
    }

    private void restart(LocalNode node, Launcher release) throws Exception {
        release.succeed("node --check " + node.configFile());
        node.stop();
        Process process = new ProcessBuilder(
                        release.script().toString(), "node", node.configFile().toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(node.logFile().toFile()))
                .start();
        Files.writeString(node.logFile().resolveSibling("pid"), String.valueOf(process.pid()));
        Launcher.packaged(folder).succeed("status --wait 120");
    }

    /** A kernel may have been moved while a node was away. */
    private static ClusterMap latestMap(LocalCluster cluster) {
        return cluster.nodes().stream()
                .map(node -> ClusterMetadata.decode(DataFolder.load(node.dataFolder(), ClusterMetadata.FILE))
                        .map())
                .max(Comparator.comparingLong(ClusterMap::version))
                .orElseThrow();
    }

    /** One end of a move that was under way may have no copy. */
    private static List<Integer> formsOfAlarms(LocalCluster cluster, ClusterMap.ReplicaSet seat) {
        List<LocalNode> copies = seat.holders().stream()
                .map(cluster.nodes()::get)
                .filter(node -> DataFolder.peek(
                                node.dataFolder(), storage -> storage.groups().contains(seat.kernel()))
                        .orElseThrow())
                .toList();
        assertThat(copies).as("the holders that have kernel %d", seat.kernel()).isNotEmpty();
        return copies.stream()
                .flatMap(node -> formsOfAlarms(node, seat.kernel()).stream())
                .toList();
    }

    private static List<Integer> formsOfAlarms(LocalNode node, int kernel) {
        return DataFolder.peek(node.dataFolder(), storage -> {
                    List<Integer> forms = new ArrayList<>();
                    try (OfflineRows rows = new StoppedReplica(storage, kernel).rows()) {
                        Space.ALARMS.forEach(rows, (_, in) -> forms.add(in.tag()));
                    }
                    return forms;
                })
                .orElseThrow();
    }
}
