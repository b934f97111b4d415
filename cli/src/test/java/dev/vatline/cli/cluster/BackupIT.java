package dev.vatline.cli.cluster;

import static dev.vatline.bench.load.BundledProgram.EXAMPLES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.examples.settlement.Account;
import dev.vatline.examples.settlement.Bank;
import dev.vatline.examples.settlement.Branch;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows docs/operate/backup.md on real processes: backs up among payments, and restores in place and as the local cluster. */
class BackupIT {
    static final int BANKS = 3;
    private static final long OPENING_CENTS = 1_000_000_000;
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @TempDir
    Path folder;

    @Test
    @Timeout(300)
    void aBackupAmongPaymentsFoundsAClusterWithAllTheMoney() throws Exception {
        Launcher vatline = Launcher.packaged(folder);
        try (LocalCluster cluster = LocalCluster.start(ClusterPlan.of(BANKS))) {
            Client old = Client.connect(cluster.clientOptions("eu").named("teller"));
            String oldToken = cluster.operatorOptions().token();
            assertThat(backUpAmongPayments(vatline, cluster, old).get("kernels").asInt())
                    .isEqualTo(BANKS);
            String setting = newSetting(vatline);
            assertThat(newSetting(vatline)).as("the line of another attempt").isNotEqualTo(setting);

            cluster.killAll();
            Files.delete(cluster.tokenFile());

            LocalNode straggler = cluster.node("eu-3");
            restoreInPlace(vatline, List.of(cluster.node("eu-1"), cluster.node("eu-2")), setting);
            cluster.nodes().forEach(LocalNode::start);
            await(() -> Files.readString(straggler.logFile()).contains("belong to different clusters"));
            straggler.kill();
            restoreInPlace(vatline, List.of(straggler), setting);
            straggler.start();
            vatline.succeed("init " + straggler.configFile() + " " + cluster.tokenFile());
            try (LocalCluster restored = LocalCluster.open(cluster.folder())) {
                restored.awaitHealthy(PATIENCE);

                assertThat(old.ended().get()).hasMessageContaining("token is not known");
                assertThatThrownBy(
                                () -> Client.connect(cluster.clientOptions("eu").withToken(oldToken)))
                        .hasMessageContaining("token");
                audit(restored);
            }
        }
        assertThat(vatline.succeed("restore saved").output()).contains("post nothing until");
        try {
            vatline.succeed("cluster up");
            try (LocalCluster local = LocalCluster.open(folder.resolve("cluster"))) {
                audit(local);
            }
        } finally {
            vatline.run("cluster down");
        }
    }

    private JsonNode backUpAmongPayments(Launcher vatline, LocalCluster cluster, Client client) throws Exception {
        String to = connecting(cluster);
        return amongPayments(client, () -> {
            vatline.succeed("token create teller teller.token --names bank*" + to + cluster.tokenFile());
            Launcher.Ran refused = vatline.run("backup saved" + to + "teller.token");
            assertThat(refused.exitCode()).isOne();
            assertThat(refused.output()).contains("no right to administer");
            return vatline.succeed("backup saved --json" + to + cluster.tokenFile())
                    .json();
        });
    }

    /** The options of a command for this cluster, but for the token's file at their end. */
    static String connecting(LocalCluster cluster) {
        return " --connect " + cluster.node("eu-1").address() + " --authority "
                + cluster.folder().resolve("authority.pem") + " --token-file ";
    }

    static <T> T amongPayments(Client client, Callable<T> work) throws Exception {
        EXAMPLES.deploy(client);
        List<Account> accounts = new ArrayList<>();
        for (int i = 0; i < BANKS; i++) {
            accounts.add(client.await(client.create(
                            "bank-" + i,
                            Bank.class,
                            EXAMPLES.blueprint(Branch.class).onKernel(i))
                    .open("ann")));
            client.await(accounts.getLast().deposit(OPENING_CENTS));
        }
        AtomicBoolean isDone = new AtomicBoolean();
        CompletableFuture<Void> payments = CompletableFuture.runAsync(
                () -> {
                    while (!isDone.get()) {
                        List<Promise<Long>> paid = IntStream.range(0, 90)
                                .mapToObj(i -> accounts.get(i % BANKS).pay(accounts.get((i + 1) % BANKS), i + 1))
                                .toList();
                        paid.forEach(payment -> client.await(payment, PATIENCE));
                    }
                },
                Thread.ofVirtual()::start);
        try {
            return work.call();
        } finally {
            isDone.set(true);
            payments.get();
        }
    }

    private static String newSetting(Launcher vatline) throws Exception {
        String output = vatline.succeed("restore saved --check").output();
        assertThat(output).contains("intact");
        return output.substring(output.indexOf("restored = "));
    }

    private static void restoreInPlace(Launcher vatline, List<LocalNode> nodes, String setting) throws Exception {
        String command = "restore saved";
        for (LocalNode node : nodes) {
            Path file = node.dataFolder().resolveSibling("node.toml");
            command += " " + file;
            if (nodes.size() == 1) {
                assertThat(vatline.run(command).output()).contains("is not for this backup", "--check");
            }
            Files.writeString(file, Files.readString(file).replace("[cluster]", "[cluster]\n" + setting));
            if (nodes.size() == 1) {
                assertThat(vatline.run(command).output()).contains("is not empty");
            }
            Files.move(node.dataFolder(), node.dataFolder().resolveSibling("old-data"));
        }
        vatline.succeed(command);
    }

    /** Once every payment that the backup caught in flight has arrived, the balances must add up. */
    static void audit(LocalCluster cluster) throws Exception {
        try (Client client = Client.connect(cluster.clientOptions("eu"))) {
            List<Bank> banks = IntStream.range(0, BANKS)
                    .mapToObj(i -> client.lookup("bank-" + i, Bank.class))
                    .toList();
            await(() -> cluster.censuses().stream()
                            .filter(census -> census.promiseEntries() == 0 && census.unacknowledgedFrames() == 0)
                            .count()
                    == BANKS);
            List<Account.Position> positions = banks.stream()
                    .map(bank -> client.await(bank.audit(), PATIENCE))
                    .toList();
            assertThat(positions).allMatch(position -> position.inFlight() == 0 && position.inDoubt() == 0);
            assertThat(positions).anyMatch(position -> position.balance() != OPENING_CENTS);
            assertThat(positions.stream().mapToLong(Account.Position::balance).sum())
                    .isEqualTo(BANKS * OPENING_CENTS);
        }
    }

    static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(100);
        }
    }
}
