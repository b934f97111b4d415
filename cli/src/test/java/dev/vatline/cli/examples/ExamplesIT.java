package dev.vatline.cli.examples;

import static dev.vatline.bench.load.BundledProgram.EXAMPLES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.examples.archive.Till;
import dev.vatline.examples.archive.Till.Tally;
import dev.vatline.examples.netting.Clearing;
import dev.vatline.examples.netting.Clearing.Netting;
import dev.vatline.examples.netting.Clearing.Payment;
import dev.vatline.examples.netting.ClearingHouse;
import dev.vatline.examples.reservation.Payee;
import dev.vatline.examples.reservation.Payee.Takings;
import dev.vatline.examples.reservation.Payer;
import dev.vatline.examples.reservation.Payer.Funds;
import dev.vatline.examples.reservation.Payer.Verdict;
import dev.vatline.examples.reservation.ReservingBank;
import dev.vatline.examples.reservation.ReviewingBank;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each example on real node processes, one of which is killed on the way. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class ExamplesIT {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private static LocalCluster cluster;

    private final List<Process> archivists = new ArrayList<>();
    private Client client;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(ClusterPlan.of(3));
        try (Client deployer = Client.connect(cluster.operatorOptions())) {
            EXAMPLES.deploy(deployer);
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void connect() {
        cluster.startAll(_ -> {});
        client = Client.connect(cluster.clientOptions("eu").onKernel(0));
    }

    @AfterEach
    void disconnect() {
        archivists.forEach(Process::destroyForcibly);
        client.abort();
    }

    @Test
    void reservesAndThenSettlesOrReleases() throws InterruptedException {
        Payer payer = client.create(
                "payer",
                Payer.class,
                EXAMPLES.blueprint(ReservingBank.class, 1000L).onKernel(1));
        // The payee is a promise until the payer's node has been killed, so no answer can come before that.
        Deferred<Payee> introduction = client.newPromise();
        Payee payee = introduction.promise().as(Payee.class);
        Promise<Verdict> accepted = payer.pay(payee, 100, Duration.ofHours(1));
        Promise<Verdict> tooLarge = payer.pay(payee, 400, Duration.ofHours(1));
        assertThat(client.await(payer.funds())).isEqualTo(new Funds(500, 500, 0));
        Promise<Verdict> tooSlow = payer.pay(payee, 200, Duration.ofMillis(500));
        client.await(payer.funds());

        cluster.leaderOf(1).restart();

        assertThat(client.await(tooSlow)).isEqualTo(Verdict.TIMED_OUT);
        Blueprint reviewer = EXAMPLES.blueprint(ReviewingBank.class, 300L, Duration.ofMillis(100));
        introduction.resolver().resolve(client.create("payee", Payee.class, reviewer.onKernel(2)));
        assertThat(client.await(accepted)).isEqualTo(Verdict.SETTLED);
        assertThat(client.await(tooLarge)).isEqualTo(Verdict.DECLINED);
        assertComesToRest();
        assertThat(client.await(payer.funds())).isEqualTo(new Funds(900, 0, 1));
        assertThat(client.await(payee.takings())).isEqualTo(new Takings(100, 0));
    }

    @Test
    void netsAHundredThousandRowsWhilePaymentsGoOn() throws InterruptedException {
        Clearing clearing = client.create(
                "clearing",
                Clearing.class,
                EXAMPLES.blueprint(ClearingHouse.class).onKernel(2));
        Map<String, Long> expected = new TreeMap<>();
        SplittableRandom random = new SplittableRandom(1);
        for (int batch = 0; batch < 100; batch++) {
            List<Payment> payments = new ArrayList<>();
            for (int row = 0; row < 1000; row++) {
                var payment = new Payment(
                        "bank-" + random.nextInt(20), "bank-" + random.nextInt(20), random.nextInt(1, 10_000));
                expected.merge(payment.payer(), -payment.cents(), Long::sum);
                expected.merge(payment.payee(), payment.cents(), Long::sum);
                payments.add(payment);
            }
            client.await(clearing.submit(payments));
        }
        List<Payment> one = List.of(new Payment("ann", "bob", 1));
        LocalNode leader = cluster.leaderOf(2);

        Promise<Netting> netting = clearing.net();
        client.await(clearing.submit(one));
        leader.restart();
        long later = 1;
        for (; !netting.isSettled(); later++) {
            client.await(clearing.submit(one));
        }

        assertThat(netting.get().payments()).isEqualTo(100_000);
        assertThat(netting.get().positions()).isEqualTo(expected);
        assertThat(netting.get().paymentsMeanwhile()).isPositive();
        assertThat(client.await(clearing.net())).isEqualTo(new Netting(later, Map.of("ann", -later, "bob", later), 0));
        assertComesToRest();
    }

    @Test
    void writesOneRowForEachPayment(@TempDir Path folder) throws Exception {
        String url = "jdbc:sqlite:" + folder.resolve("archive.db") + "?journal_mode=WAL&busy_timeout=60000";
        Process first = startArchivist(url);
        Till till = client.lookup("till", Till.class);

        take(till, 1, 300);
        await(() -> client.await(till.tally()).archived() > 0);
        first.destroyForcibly().waitFor();
        take(till, 301, 600);

        Process restarted = startArchivist(url);
        take(till, 601, 900);
        cluster.leaderOf(1).restart();
        take(till, 901, 1200);

        startArchivist(url);
        take(till, 1201, 1500);
        assertThat(restarted.inputReader().readLine())
                .as("the one that was taken over")
                .isEqualTo("SessionEnded");

        assertComesToRest();
        assertThat(client.await(till.tally())).isEqualTo(new Tally(1500, 1500));
        assertThat(rows(url)).isEqualTo(LongStream.rangeClosed(1, 1500).boxed().toList());
    }

    private void take(Till till, long first, long last) {
        List<Promise<Long>> numbers = LongStream.rangeClosed(first, last)
                .mapToObj(cents -> till.take("ann", cents))
                .toList();
        assertThat(client.await(numbers.getLast())).isEqualTo(last);
    }

    private Process startArchivist(String url) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Archivist.class.getName(),
                        cluster.folder().toString(),
                        url)
                .redirectError(Redirect.INHERIT)
                .start();
        archivists.add(process);
        assertThat(process.inputReader().readLine()).isEqualTo("serving");
        return process;
    }

    private static List<Long> rows(String url) throws SQLException {
        List<Long> rows = new ArrayList<>();
        try (Connection database = DriverManager.getConnection(url);
                PreparedStatement query = database.prepareStatement("SELECT cents FROM payments ORDER BY cents");
                ResultSet found = query.executeQuery()) {
            while (found.next()) {
                rows.add(found.getLong(1));
            }
        }
        return rows;
    }

    private static void assertComesToRest() throws InterruptedException {
        cluster.awaitHealthy(PATIENCE);
        await(() -> cluster.censuses().stream()
                        .filter(census ->
                                census.promiseEntries() + census.continuations() + census.unacknowledgedFrames() == 0)
                        .count()
                == 3);
        assertThat(cluster.censuses()).allMatch(census -> census.failures() + census.anomalies() == 0);
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (!condition.getAsBoolean()) {
            assertThat(Instant.now())
                    .as(() -> "still waiting, with " + cluster.censuses())
                    .isBefore(deadline);
            Thread.sleep(20);
        }
    }
}
