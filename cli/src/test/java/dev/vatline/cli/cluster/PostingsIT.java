package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.platform.Processes;
import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The payment hub's feed into a real PostgreSQL, while the database, the writer and the cluster crash. */
class PostingsIT extends OnThreeNodes {
    /** As much of the hub as this test calls. */
    public interface Deposits extends Remote {
        Promise<Void> deposit(String account, Map<String, Object> amount);
    }

    private final List<Process> writers = new ArrayList<>();
    private final List<Promise<Void>> deposits = new ArrayList<>();

    @AfterEach
    void killWriters() {
        writers.forEach(writer -> Processes.awaitExit(writer.destroyForcibly()));
    }

    @Test
    @Timeout(300)
    void eachPostingIsWrittenOnceAndInOrder(@TempDir Path databaseFolder) throws Exception {
        try (Postgres postgres = Postgres.startIn(databaseFolder);
                LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
                Client client = Client.connect(cluster.operatorOptions())) {
            Files.copy(PaymentsIT.JAR, folder.resolve("payments.jar"));
            launcher.succeed("deploy payments.jar");
            launcher.succeed("vats create hub payments dev.vatline.examples.payments.PaymentHub secret");
            Deposits hub = client.lookup("hub", Deposits.class);
            startWriter(cluster, postgres);

            depositUntilMoreAreWritten(client, hub, postgres);
            postgres.crash();
            client.await(deposit(hub, 700));
            postgres.start();

            depositUntilMoreAreWritten(client, hub, postgres);
            killWriters();
            // Two at once, as when one that was thought dead is not.
            startWriter(cluster, postgres);
            startWriter(cluster, postgres);

            depositUntilMoreAreWritten(client, hub, postgres);
            cluster.killAll();
            var _ = deposit(hub, 100);
            cluster.startAll(_ -> {});

            deposits.forEach(client::await);
            while (written(postgres) < deposits.size()) {
                Thread.sleep(Duration.ofMillis(100));
            }
            assertThat(postgres.column("SELECT number || ' ' || euros FROM postings ORDER BY number"))
                    .isEqualTo(IntStream.rangeClosed(1, deposits.size())
                            .mapToObj(number -> number + " " + number + ".00")
                            .toList());

            // The writers now wait in the feed, whose row holds their promise.
            launcher.succeed("backup monday");
            launcher.succeed("export monday monday.db");
            try (Connection export = DriverManager.getConnection("jdbc:sqlite:" + folder.resolve("monday.db"))) {
                ResultSet balance = export.createStatement()
                        .executeQuery("SELECT value -> 'value' FROM rows WHERE table_name = 'balances'");
                assertThat(postgres.column("SELECT sum(euros) FROM postings")).containsExactly(balance.getString(1));
            }
        }
    }

    /** It returns with postings on their way, so that the next crash comes among them. */
    private void depositUntilMoreAreWritten(Client client, Deposits hub, Postgres postgres) throws Exception {
        int before = deposits.size();
        while (written(postgres) <= before) {
            client.await(deposit(hub, 20));
            Thread.sleep(Duration.ofMillis(50));
        }
        var _ = deposit(hub, 200);
    }

    /** The nth deposit is of n euros. Returns the last. */
    private Promise<Void> deposit(Deposits hub, int count) {
        for (int i = 0; i < count; i++) {
            deposits.add(hub.deposit(
                    PaymentsIT.ANN, Map.of("currency", "EUR", "value", BigDecimal.valueOf(deposits.size() + 1))));
        }
        return deposits.getLast();
    }

    private static int written(Postgres postgres) throws SQLException {
        return postgres.column("SELECT 1 FROM pg_tables WHERE tablename = 'postings'")
                        .isEmpty()
                ? 0
                : Integer.parseInt(
                        postgres.column("SELECT count(*) FROM postings").getFirst());
    }

    private void startWriter(LocalCluster cluster, Postgres postgres) throws IOException {
        writers.add(start("PostingWriter", "hub", cluster, postgres));
    }

    /** Starts one of the example's writers. */
    static Process start(String className, String source, LocalCluster cluster, Postgres postgres) throws IOException {
        ClientOptions options = cluster.operatorOptions();
        ProcessBuilder writer = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        PaymentsIT.JAR + File.pathSeparator + System.getProperty("java.class.path"),
                        "dev.vatline.examples.payments." + className,
                        source,
                        postgres.url())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        writer.environment()
                .putAll(Map.of(
                        "VATLINE_CONNECT",
                        options.addresses().stream().map(Object::toString).collect(Collectors.joining(",")),
                        "VATLINE_AUTHORITY",
                        String.valueOf(options.authority()),
                        "VATLINE_TOKEN",
                        options.token()));
        return writer.start();
    }
}
