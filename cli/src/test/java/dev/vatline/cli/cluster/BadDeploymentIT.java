package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.cli.TestPrograms;
import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Follows docs/operate/bad-deployment.md on real nodes, and interrupts a round. */
@Timeout(400)
class BadDeploymentIT extends OnThreeNodes {
    private static final int ACCOUNTS = 120;
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String SOURCE = """
            package app;
            import dev.vatline.api.*;
            interface Account extends Remote { Promise<Long> credit(long cents); /*method*/ }
            public final class Bank extends Durable<Void> implements Account {
                private final Table<Long, Long> credits = table();
                private long balance;
                public Promise<Long> credit(long cents) {
                    if (cents < 0) throw new Refusal("a credit cannot be negative");
                    credits.put(uniqueId(), cents);
                    return Promise.of(balance += FACTOR * cents);
                }
                /*member*/
            }
            """;
    private static final String MENDED = SOURCE.replace("/*method*/", "void recount();")
            .replace(
                    "/*member*/",
                    "public void recount() { balance = credits.read(credits.all(), 1000).rows().stream().mapToLong(Table.Row::value).sum(); }");

    interface Account extends Remote {
        Promise<Long> credit(long cents);
    }

    @Test
    void theGuideFindsEveryWrongBalanceAndLosesNoRightCredit() throws Exception {
        launcher.succeed("deploy " + jar("sound", SOURCE, 1) + " --name bank");
        try (LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
                Client client = Client.connect(cluster.clientOptions("eu"))) {
            List<Account> accounts = accounts(client);
            credit(client, accounts, 100);
            Instant beforehand = archiveOneCut();
            credit(client, accounts, 10);
            launcher.succeed("upgrade " + jar("doubling", SOURCE, 2) + " --name bank");
            credit(client, accounts.subList(0, 15), 3);

            launcher.succeed("pause acct/*");
            List<Promise<Long>> waiting =
                    accounts.stream().map(account -> account.credit(1000)).toList();
            launcher.succeed("rollback bank");
            assertThat(launcher.succeed("audit-log").output()).contains("upgrade");
            launcher.succeed("export saved before.db --at " + beforehand + " --key ops.key");
            launcher.succeed("backup paused");
            launcher.succeed("export paused after.db");
            assertThat(damage()).hasSize(15).containsEntry("acct/14", 3L);
            launcher.succeed("resume acct/*");
            waiting.forEach(credit -> client.await(credit, PATIENCE));

            String mended = jar("mended", MENDED, 1) + " --name bank";
            assertThat(launcher.succeed("upgrade " + mended + " --only acct/1*").output())
                    .contains("at version 1 of 3", "but version 3", "runs in acct/1*");
            assertThat(launcher.run("call acct/2 recount").output()).contains("UnknownMethod");
            assertThat(launcher.succeed("vats each acct/1* --name recount-first recount")
                            .output())
                    .contains("31 succeeded, 0 failed");
            launcher.succeed("upgrade " + mended);
            launcher.succeed("vats each acct/* --name recount-all --rate 500/s recount");

            assertThat(credit(client, accounts, 0))
                    .containsExactlyElementsOf(IntStream.range(0, ACCOUNTS)
                            .mapToObj(i -> i < 15 ? 1113L : 1110L)
                            .toList());
        }
    }

    @Test
    void aRoundThatIsKilledIsTakenUpAgainAndOneThatFailsStops() throws Exception {
        launcher.succeed("deploy " + jar("sound", SOURCE, 1) + " --name bank");
        try (LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
                Client client = Client.connect(cluster.clientOptions("eu"))) {
            List<Account> accounts = accounts(client);
            String round = "vats each acct/* --name bonus credit 5";
            Process first = launcher.command(round + " --rate 1/s").start();
            try {
                BackupIT.await(() -> credit(client, accounts.subList(0, 1), 0).contains(5L) || !first.isAlive());
            } finally {
                first.destroyForcibly().waitFor();
            }
            assertThat(launcher.succeed("vats each").output()).contains("bonus (credit on acct/*)", "those after");

            assertThat(launcher.succeed(round).output()).contains("An earlier run", ACCOUNTS + " succeeded");
            assertThat(launcher.succeed(round + " --json").output()).contains("\"succeeded\":" + ACCOUNTS);
            assertThat(launcher.run(round + "0").output()).contains("choose a new name");
            assertThat(launcher.run("vats each acct/* credit 5").output()).contains("--name");
            Launcher.Ran failing = launcher.run("vats each acct/* --name wrong --rate 5/s --stop-after 2 credit -1");
            assertThat(launcher.run("vats each bank/* --name typo credit 5").output())
                    .contains("No vat matched");
            assertThat(failing.exitCode()).isOne();
            assertThat(failing.output()).contains("acct/0: ", "cannot be negative", "has not ended");
            assertThat(launcher.succeed("vats each * --migrate").output()).contains(ACCOUNTS + " succeeded");
            assertThat(credit(client, accounts, 0)).containsOnly(5L);
        }
    }

    private static List<Account> accounts(Client client) {
        List<Account> accounts = IntStream.range(0, ACCOUNTS)
                .mapToObj(i -> client.create(
                        "acct/" + i, Account.class, Blueprint.of("app.Bank").fromProgram("bank")))
                .toList();
        credit(client, accounts, 0);
        return accounts;
    }

    private static List<Long> credit(Client client, List<Account> accounts, long cents) {
        return accounts.stream().map(account -> account.credit(cents)).toList().stream()
                .map(balance -> client.await(balance, PATIENCE))
                .toList();
    }

    /** Returns a time after that cut. */
    private Instant archiveOneCut() throws Exception {
        launcher.succeed("archive key ops.key ops.pub");
        Path output = folder.resolve("follow.txt");
        Process archiver = launcher.command("archive follow saved --encrypt-to ops.pub")
                .redirectOutput(output.toFile())
                .start();
        try {
            BackupIT.await(() -> Files.readString(output).contains("Stored the cut") || !archiver.isAlive());
            return Instant.now();
        } finally {
            archiver.destroyForcibly().waitFor();
        }
    }

    /** By the guide's own query. */
    private Map<String, Long> damage() throws Exception {
        String guide = Files.readString(Path.of("../docs/operate/bad-deployment.md"));
        String query = guide.substring(guide.indexOf("WITH\n"), guide.indexOf(";\n```"));
        Map<String, Long> cents = new TreeMap<>();
        try (Connection database = DriverManager.getConnection("jdbc:sqlite:" + folder.resolve("after.db"));
                Statement statement = database.createStatement()) {
            statement.execute("ATTACH '" + folder.resolve("before.db") + "' AS before");
            try (ResultSet rows = statement.executeQuery(query)) {
                while (rows.next()) {
                    cents.put(rows.getString("vat"), rows.getLong("cents"));
                }
            }
        }
        return cents;
    }

    private String jar(String name, String source, int factor) throws IOException {
        return TestPrograms.compile(folder, name, source.replace("FACTOR", "" + factor))
                .getFileName()
                .toString();
    }
}
