package dev.vatline.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.platform.Processes;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The payment hub's callers, events and stories, on real nodes. */
class EventsIT extends OnThreeNodes {
    /** As much of the hub as this test calls. */
    public interface Hub extends Remote {
        Promise<Void> deposit(String account, Map<String, Object> amount);

        Promise<Object> submit(String document, String signature);
    }

    private static final List<String> HUBS = List.of("hub-0", "hub-1");
    private static final int ROUND = 100;

    private final List<Process> writers = new ArrayList<>();
    private final List<Promise<?>> payments = new ArrayList<>();

    @BeforeEach
    void deploy() throws Exception {
        Files.copy(PaymentsIT.JAR, folder.resolve("payments.jar"));
        launcher.succeed("deploy payments.jar");
        for (String hub : HUBS) {
            launcher.succeed("vats create " + hub + " payments dev.vatline.examples.payments.PaymentHub secret");
        }
    }

    @AfterEach
    void killWriters() {
        writers.forEach(writer -> Processes.awaitExit(writer.destroyForcibly()));
    }

    @Test
    @Timeout(300)
    void everyWayOfReadingGetsEachEventInOrderThroughKillsMovesAndAnUpgrade(@TempDir Path databaseFolder)
            throws Exception {
        List<JsonNode> posted = new CopyOnWriteArrayList<>();
        HttpServer sink =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        JsonMapper.shared()
                                .readTree(exchange.getRequestBody())
                                .required("events")
                                .forEach(posted::add);
                        exchange.sendResponseHeaders(204, -1);
                    }
                });
        sink.start();
        try (Postgres postgres = Postgres.startIn(databaseFolder);
                LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
                Client client = Client.connect(cluster.operatorOptions())) {
            launcher.succeed("services create sink --post http://127.0.0.1:"
                    + sink.getAddress().getPort());
            for (String subscriber : List.of("sql", "sink", "poller")) {
                launcher.succeed("topics subscribe payments " + subscriber);
            }
            assertThat(launcher.succeed("topics").output()).contains("poller", "sink", "sql");
            startWriter(cluster, postgres);

            payRound(client);
            launcher.succeed("vats move hub-0 --kernel 1");
            payRound(client);
            launcher.succeed("vats move hub-0 --kernel 2");
            killWriters();
            startWriter(cluster, postgres);
            payRound(client);
            try (FileSystem inside = FileSystems.newFileSystem(folder.resolve("payments.jar"))) {
                Files.writeString(inside.getPath("version.txt"), "2");
            }
            launcher.succeed("upgrade payments.jar");
            payRound(client);
            cluster.killAll();
            cluster.startAll(_ -> {});
            payRound(client);
            payments.forEach(client::await);

            assertThat(curl(
                            cluster,
                            2,
                            "/metrics",
                            null,
                            cluster.operatorOptions().token()))
                    .contains("vatline_topic_lag_entries");
            List<JsonNode> polled = poll(cluster);
            assertInOrder(polled);
            while (firsts(posted).size() < 2 * payments.size()
                    || written(postgres).size() < 2 * payments.size()) {
                Thread.sleep(Duration.ofMillis(100));
            }
            assertInOrder(posted);
            assertThat(firsts(posted)).isEqualTo(firsts(polled));
            assertThat(written(postgres))
                    .containsExactlyInAnyOrderElementsOf(firsts(polled).keySet());
        } finally {
            sink.stop(0);
        }
    }

    @Test
    void twoHoldersApproveAndOnlyAnAuditorReadsTheStory() throws Exception {
        launcher.succeed("token create ann ann.token --names hub-0 --methods approve");
        launcher.succeed("token create auditor auditor.token --role history");
        launcher.succeed("token create oncall oncall.token --role operate");
        String ann = Files.readString(folder.resolve("ann.token")).strip();
        try (LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"));
                Client client = Client.connect(cluster.operatorOptions())) {
            client.await(pay(client, "hub-0", "huge", 1_000_000));
            String approve = "{\"vat\": \"hub-0\", \"method\": \"approve\", \"arguments\": [\"huge\"]}";
            assertThat(curl(cluster, 0, "/call", approve, ann)).contains("PENDING");
            assertThat(curl(cluster, 1, "/call", approve, ann)).contains("PENDING");
            assertThat(launcher.succeed("call hub-0 approve huge").output()).contains("SETTLED");

            String story;
            do {
                story = launcher.succeed("history huge").output();
            } while (!story.contains("SETTLED"));
            assertThat(story)
                    .containsSubsequence(
                            "admin  hub-0 submit(",
                            "ann  hub-0 approve(\"huge\")",
                            "ann  hub-0 approve",
                            "admin  hub-0 approve");
            String page = "/console/api/history?key=huge";
            assertThat(curl(
                            cluster,
                            0,
                            page,
                            null,
                            Files.readString(folder.resolve("auditor.token")).strip()))
                    .contains("\"holder\":\"ann\"", "\"arguments\":\"[\\\"huge\\\"]\"");
            assertThat(curl(
                            cluster,
                            0,
                            page,
                            null,
                            Files.readString(folder.resolve("oncall.token")).strip()))
                    .contains("may not read histories");
            assertThat(curl(cluster, 0, "/subscribers/sql", "{}", ann)).contains("NotAllowed");
            assertThat(curl(cluster, 0, "/subscribers/sql", "{\"wait\": 99}", ann))
                    .contains("BadRequest");
            launcher.succeed("topics subscribe payments resting");
            launcher.succeed("pause resting");
            assertThat(curl(
                            cluster,
                            0,
                            "/subscribers/resting",
                            "{\"wait\": 0}",
                            cluster.operatorOptions().token()))
                    .contains("may be paused");
        }
        assertThat(launcher.succeed("retention --days 400").output()).contains("400 days");
        assertThat(launcher.succeed("callers admin ann").output()).contains("admin, ann");
    }

    /** Each request goes to another node. It ends once all have come, and an answer is empty. */
    private List<JsonNode> poll(LocalCluster cluster) throws Exception {
        List<JsonNode> events = new ArrayList<>();
        String numbers = "[]";
        for (int round = 0; firsts(events).size() < 2 * payments.size() || !numbers.equals("[]"); round++) {
            String body = "{\"acknowledge\": %s, \"wait\": 1}".formatted(numbers);
            JsonNode answer = JsonMapper.shared()
                    .readTree(curl(
                            cluster,
                            round % 3,
                            "/subscribers/poller",
                            body,
                            cluster.operatorOptions().token()));
            answer.required("events").forEach(events::add);
            numbers = answer.required("acknowledge").toString();
        }
        return events;
    }

    /** Each of a hub's payments is pending and then settled, in the order sent. */
    private void assertInOrder(List<JsonNode> events) {
        for (String hub : HUBS) {
            assertThat(firsts(events).values().stream()
                            .filter(event -> event.required("vat").asString().equals(hub))
                            .map(event -> event.required("number") + " "
                                    + event.at("/caller/key").asString() + " "
                                    + event.at("/item/status").asString()))
                    .containsExactlyElementsOf(IntStream.range(0, payments.size())
                            .mapToObj(index -> (index + 1) + " " + hub + "-" + index / 2
                                    + (index % 2 == 0 ? " PENDING" : " SETTLED"))
                            .toList());
        }
    }

    /** By id, in the order in which they first came. */
    private static Map<String, JsonNode> firsts(List<JsonNode> events) {
        Map<String, JsonNode> firsts = new LinkedHashMap<>();
        events.forEach(
                event -> assertThat(firsts.computeIfAbsent(event.required("id").asString(), _ -> event))
                        .isEqualTo(event));
        return firsts;
    }

    private void payRound(Client client) throws GeneralSecurityException {
        for (int count = 0; count < ROUND; count++) {
            String hub = HUBS.get(count % 2);
            payments.add(pay(client, hub, hub + "-" + payments.size() / 2, 1));
        }
    }

    private static Promise<Object> pay(Client client, String name, String reference, int euros)
            throws GeneralSecurityException {
        String order =
                "<order reference='%s' from='%s' to='%<s'>EUR %d</order>".formatted(reference, PaymentsIT.ANN, euros);
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec("secret".getBytes(UTF_8), "HmacSHA256"));
        String signature = HexFormat.of().formatHex(mac.doFinal(order.getBytes(UTF_8)));
        Hub hub = client.await(client.lookup(name, Hub.class));
        var _ = hub.deposit(PaymentsIT.ANN, Map.of("currency", "EUR", "value", BigDecimal.valueOf(euros)));
        return client.once(reference, () -> hub.submit(order, signature));
    }

    private static List<String> written(Postgres postgres) throws Exception {
        return postgres.column("SELECT 1 FROM pg_tables WHERE tablename = 'status_changes'")
                        .isEmpty()
                ? List.of()
                : postgres.column("SELECT id FROM status_changes WHERE holder = 'admin'");
    }

    private static String curl(LocalCluster cluster, int node, String path, String body, String token)
            throws IOException {
        List<String> words = new ArrayList<>(List.of(
                "curl",
                "-sS",
                "--noproxy",
                "*",
                "--cacert",
                String.valueOf(cluster.operatorOptions().authority()),
                "-H",
                "Authorization: Bearer " + token));
        if (body != null) {
            words.addAll(List.of("-L", "-d", body));
        }
        words.add("https://" + cluster.nodes().get(node).webAddress() + path);
        return new String(
                new ProcessBuilder(words)
                        .redirectErrorStream(true)
                        .start()
                        .getInputStream()
                        .readAllBytes(),
                UTF_8);
    }

    private void startWriter(LocalCluster cluster, Postgres postgres) throws IOException {
        writers.add(PostingsIT.start("StatusWriter", "sql", cluster, postgres));
    }
}
