package dev.vatline.cli.web;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.bench.web.RpcSocket;
import dev.vatline.cli.TestPrograms;
import dev.vatline.cli.cluster.Launcher;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.platform.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Plain HTTP calls, and what the web port does with requests that are wrong, large or slow. */
@Timeout(120)
class WebPortIT {
    private static final List<HttpClient> CALLERS = new ArrayList<>();

    private static LocalCluster cluster;
    private static SSLContext tls;
    private static HttpClient http;

    @BeforeAll
    static void start() throws Exception {
        cluster = LocalCluster.start(ClusterPlan.of(3));
        try (Client client = Client.connect(cluster.operatorOptions())) {
            Players.createRing(client, 3);
        }
        tls = trusting(cluster);
        http = following();
    }

    static SSLContext trusting(LocalCluster cluster) throws Exception {
        KeyStore trusted = KeyStore.getInstance("JKS");
        trusted.load(null, null);
        try (InputStream file = Files.newInputStream(cluster.operatorOptions().authority())) {
            trusted.setCertificateEntry(
                    "cluster", CertificateFactory.getInstance("X.509").generateCertificate(file));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        return tls;
    }

    @AfterAll
    static void stop() {
        http.shutdownNow();
        CALLERS.forEach(HttpClient::shutdownNow);
        cluster.close();
    }

    @Test
    void curlCallsAChain() throws Exception {
        Scripts.require("curlCallsAChain", Scripts.find("curl").isPresent(), "curl");
        Process curl = new ProcessBuilder(
                        "curl",
                        "-sS",
                        "--cacert",
                        cluster.operatorOptions().authority().toString(),
                        "-H",
                        "Authorization: Bearer " + cluster.operatorOptions().token(),
                        "-H",
                        "Idempotency-Key: from-curl",
                        "-H",
                        "traceparent: 00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01",
                        "-d",
                        """
                        {"vat": "play-0", "method": "nextOf", "arguments": [{"$vat": "play-1"}], "then": [{"method": "name"}]}
                        """,
                        node(0).web() + "/call")
                .redirectErrorStream(true)
                .start();
        assertThat(new String(curl.getInputStream().readAllBytes(), UTF_8)).isEqualTo("{\"result\":\"play-2\"}\n");
    }

    /** It posts until it is refused, however long that takes. */
    @Test
    void aPostOverItsHoldersRateIsRefusedAndSaysWhenToRetry(@TempDir Path folder) throws Exception {
        Launcher vatline = Launcher.packaged(folder);
        String to = " --connect " + node(0).address() + " --authority "
                + cluster.operatorOptions().authority() + " --token-file " + cluster.tokenFile();
        vatline.succeed("token create slow slow.token --names play-*" + to);
        vatline.succeed("token limit slow --rate 1/s" + to);
        assertThat(vatline.succeed("token list" + to).output()).contains("1/s");
        String secret = Files.readString(folder.resolve("slow.token")).strip();

        for (boolean isKeyed : List.of(false, true)) {
            HttpResponse<String> response;
            do {
                HttpRequest.Builder request = HttpRequest.newBuilder(
                                node(0).web().resolve("/call"))
                        .header("Authorization", "Bearer " + secret)
                        .POST(ofString("{\"vat\": \"play-0\", \"method\": \"name\", \"arguments\": []}"));
                response = http.send(
                        (isKeyed ? request.header("Idempotency-Key", "slow") : request).build(),
                        HttpResponse.BodyHandlers.ofString());
            } while (response.statusCode() == 200);

            assertThat(response.statusCode()).isEqualTo(429);
            assertThat(response.headers().firstValue("Retry-After")).contains("1");
            assertThat(response.body()).contains("OverRate", isKeyed ? "UNKNOWN" : "NOT_RUN");
        }
    }

    @Test
    void aKeyRunsItsCallOnceOnAnyNodeThroughACrash() {
        List<HttpClient> callers = IntStream.range(0, 30)
                .mapToObj(attempt -> connect(node(attempt % 3)))
                .toList();
        List<CompletableFuture<String>> racing = IntStream.range(0, 30)
                .mapToObj(attempt -> post(
                        callers.get(attempt),
                        node(attempt % 3),
                        "key-" + attempt / 3,
                        ofString(add("play-1", attempt / 3))))
                .toList();
        List<String> firsts = racing.stream().map(CompletableFuture::join).toList();
        assertThat(Set.copyOf(firsts)).hasSize(10).allMatch(answer -> answer.startsWith("200 "));

        node(1).kill();
        for (int key = 0; key < 10; key++) {
            assertThat(post(node(2), "\"key-" + key + "\"", " " + add("play-1", key))
                            .join())
                    .isEqualTo(firsts.get(3 * key));
        }
        assertThat(post(node(0), "key-0", add("play-1", 99)).join())
                .startsWith("409 ")
                .contains("KeyReused");
        assertThat(post(node(0), null, add("play-1", 99)).join()).isEqualTo("200 {\"result\":11}");
        node(1).start();
        cluster.awaitHealthy(Duration.ofSeconds(60));
    }

    @Test
    void aNodeThatIsToldToStopHandsOverAndAnswersWhatWaits() {
        try (Client client = Client.connect(cluster.operatorOptions());
                RpcSocket socket = new RpcSocket(cluster)) {
            cluster.awaitHealthy(Duration.ofSeconds(60));
            int player = socket.lookup("play-1");
            var pulled = socket.call(player, "held", "");
            assertThat(socket.call(player, "sum", "1,2").join()).isEqualTo(3);
            Playground far = client.lookup("play-2", Playground.class);
            int items = client.await(far.items()).size();
            String chain = "{'vat': 'play-2', 'method': 'count', 'arguments': [0], 'then': [{'method': 'held'}]}";
            var waiting = post(node(0), null, chain.replace('\'', '"'));
            while (client.await(far.items()).size() == items) {
                assertThat(waiting).isNotDone();
            }

            var stopped = CompletableFuture.runAsync(node(0)::stop);
            while (cluster.leaderOf(0).equals(node(0))) {
                assertThat(waiting).isNotDone();
            }
            far.settle("at last");
            assertThat(waiting.join()).isEqualTo("200 {\"result\":\"at last\"}");
            client.lookup("play-1", Playground.class).settle(7);
            assertThat(pulled.join()).isEqualTo(7);
            stopped.join();
        } finally {
            node(0).start();
            cluster.awaitHealthy(Duration.ofSeconds(60));
        }
    }

    @Test
    void failuresAndMistakesAreNamed() {
        Map<String, String> answers = Map.of(
                "{'vat': 'play-0', 'method': 'refuse', 'arguments': ['no']}",
                "422 .*Refusal.*THREW.*",
                "{'vat': 'play-0', 'method': 'sum', 'arguments': [1]}",
                "422 .*WrongType.*NOT_RUN.*",
                "{'vat': 'nobody', 'method': 'name'}",
                "404 .*NoSuchVat.*",
                "{'vat': 'play-0', 'method': 'sum', 'args': [1, 2]}",
                "400 .*args.* is not one of its keys.*",
                "{'vat': 'play-0'}",
                "400 .*names no method.*",
                "{'vat': 'play-0', 'method': 'echo', 'arguments': [1e999999999]}",
                "422 .*ValueTooLarge.*",
                "\uFEFF{'vat': 'play-0',\r\n'method': 'name'}\r\n",
                "200 .*play-0.*",
                "[".repeat(5000),
                "400 .*nesting.*",
                "",
                "400 .*not JSON.*");
        new TreeMap<>(answers)
                .forEach((body, answer) -> assertThat(
                                post(node(0), null, body.replace('\'', '"')).join())
                        .matches(answer));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStatusSaysThatNothingRanOnlyIfNothingDid(boolean isKeyed) {
        Map<String, String> answers = Map.of(
                "{'vat': 'nobody', 'method': 'fresh', 'then': [{'method': 'name'}]}", "404 .*NoSuchVat.*NOT_RUN.*",
                "{'vat': 'play-0', 'method': 'addThenAsk', 'arguments': [1, 'nobody']}", "422 .*NoSuchVat.*THREW.*",
                "{'vat': 'play-0', 'method': 'addThenAsk', 'arguments': [1, 'nobody'], 'then': [{'method': 'name'}]}",
                        "422 .*NoSuchVat.*THREW.*",
                "{'vat': 'play-0', 'method': 'fresh', 'then': [{'method': 'nothing'}]}", "422 .*UnknownMethod.*THREW.*",
                "{'vat': 'play-0', 'method': 'nothing', 'then': [{'method': 'name'}]}",
                        "422 .*UnknownMethod.*NOT_RUN.*",
                "{'vat': '*', 'method': 'name'}", "422 .*BadName.*NOT_RUN.*",
                "{'vat': 'play-0', 'vat': 'play-1', 'method': 'name'}", "400 .*Duplicate.*vat.*");
        new TreeMap<>(answers).forEach((body, answer) -> {
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThat(post(node(attempt), isKeyed ? body : null, body.replace('\'', '"'))
                                .join())
                        .matches(answer);
            }
        });
    }

    /** The first attempt can hear of the failure before the key's shard has, and may then be told to try again. */
    @ParameterizedTest
    @ValueSource(strings = {"", ", 'then': [{'method': 'name'}]"})
    void aKeyWhoseOwnOutcomeIsUnknownEndsItsCallersRetries(String rest) {
        String body = "{'vat': 'play-0', 'method': 'dropped'%s}".formatted(rest).replace('\'', '"');
        String answer = "502 ";
        for (int attempt = 0; attempt < 50 && answer.startsWith("502 "); attempt++) {
            answer = post(node(attempt % 3), body, body).join();
        }

        assertThat(answer).matches("410 .*ResolverDropped.*UNKNOWN.*");
        assertThat(post(node(0), body, body).join()).isEqualTo(answer);
        assertThat(post(node(0), null, body).join()).matches("502 .*ResolverDropped.*");
    }

    @Test
    void aReferenceInAResultCanBeSentBackToAnyNode() {
        String shown = post(node(0), null, "{\"vat\": \"play-0\", \"method\": \"fresh\"}")
                .join();
        String reference = shown.substring(shown.indexOf("{\"$reference"), shown.lastIndexOf('}'));
        String call =
                "{'vat': 'play-0', 'method': 'echo', 'arguments': [%s], 'then': [{'method': 'add', 'arguments': [1]}]}";
        assertThat(post(node(2), null, call.replace('\'', '"').formatted(reference))
                        .join())
                .isEqualTo("200 {\"result\":1}");
    }

    @Test
    void aKeyedResultIsGivenAgainThoughItsPromisesHaveSettledToMoreThanAnAnswerHolds() {
        String pages = "{\"vat\": \"play-0\", \"method\": \"pages\", \"arguments\": [40, 900000]}";
        String first = post(node(0), "pages", pages).join();
        assertThat(first).startsWith("200 ");
        String last = first.substring(first.lastIndexOf("{\"$reference"), first.lastIndexOf(']'));
        String length = "{\"vat\": \"play-1\", \"method\": \"length\", \"arguments\": [%s]}".formatted(last);

        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(post(node(attempt), "pages", pages).join()).isEqualTo(first);
            assertThat(post(node(attempt), null, length).join()).isEqualTo("200 {\"result\":900000}");
        }
    }

    /** It is read at 128 KiB a second for longer than a silent caller is given, and then the rest is read at once. */
    @Test
    @Timeout(600)
    void aLargeAnswerIsNotCutOffWhileItIsBeingRead() throws Exception {
        String body = "{\"vat\": \"play-0\", \"method\": \"bytes\", \"arguments\": [15000000]}";
        Address address = node(0).webAddress();
        try (Socket socket = tls.getSocketFactory().createSocket()) {
            socket.setReceiveBufferSize(64 << 10);
            socket.connect(new InetSocketAddress(address.host(), address.port()));
            String request =
                    "POST /call HTTP/1.1\r\nIdempotency-Key: slow\r\nConnection: close\r\nAuthorization: Bearer "
                            + cluster.operatorOptions().token() + "\r\nContent-Length: " + body.length() + "\r\n\r\n"
                            + body;
            socket.getOutputStream().write(request.getBytes(UTF_8));
            InputStream answer = socket.getInputStream();
            for (int second = 0; second < 65; second++) {
                answer.skipNBytes(128 << 10);
                Thread.sleep(Duration.ofSeconds(1));
            }

            assertThat(new String(answer.readAllBytes(), UTF_8).endsWith("}\n")).isTrue();
        }
    }

    @Test
    void aRetryMayHaveItsKeysInAnotherOrder() {
        String call = "{\"vat\": \"play-0\", \"method\": \"add\", \"arguments\": [{%s}]}";
        String first =
                post(node(0), "order", call.formatted("\"a\": 1, \"b\": 2")).join();
        assertThat(post(node(1), "order", call.formatted("\"b\": 2, \"a\": 1")).join())
                .startsWith("200 ")
                .isEqualTo(first);
        assertThat(post(node(1), "order", call.formatted("\"b\": 1, \"a\": 2")).join())
                .matches("409 .*NOT_RUN.*");
    }

    @Test
    void aKeyedRequestWithItsKeysInAnotherOrderIsTheSameRequest() {
        String call = "{\"vat\": \"play-0\", \"method\": \"echo\", \"arguments\": [{%s}]}";
        String first =
                post(node(0), "meant", call.formatted("\"a\": 1, \"b\": 2")).join();

        assertThat(first).startsWith("200").contains("{\"a\":1,\"b\":2}");
        assertThat(post(node(0), "meant", call.formatted("\"b\": 2, \"a\": 1")).join())
                .isEqualTo(first);
    }

    @Test
    void requestsThatAreWrongGetTheirAnswerBeforeTheirBody() throws IOException {
        String bearer = "Authorization: bearer " + cluster.operatorOptions().token() + "\r\n";
        String large = "Content-Length: 99999999\r\n\r\n";
        assertThat(status("POST /call HTTP/1.1\r\n" + large)).contains("401");
        assertThat(status("POST /call HTTP/1.1\r\nAuthorization: Bearer vat_wrong\r\n" + large))
                .contains("401");
        assertThat(status("POST /call HTTP/1.1\r\n" + bearer + large)).contains("413");
        assertThat(status("GET /rpc HTTP/1.1\r\n" + bearer + "\r\n")).contains("426");
        assertThat(status("GET http://localhost/healthz HTTP/1.1\r\nConnection: close\r\n\r\n"))
                .contains("200");
        assertThat(status("GET /call HTTP/1.1\r\n\r\n")).contains("405");
        assertThat(status("GET /no/such/thing HTTP/1.1\r\n\r\n")).contains("404");
        assertThat(status("GET /%zz HTTP/1.1\r\n\r\n")).contains("400");
        assertThat(status("GET / HTTP/1.1\r\nLong: " + "x".repeat(20_000) + "\r\n\r\n"))
                .contains("431");
        assertThat(status("hello\r\n\r\n")).contains("400");
    }

    @Test
    void silentConnectionsKeepNobodyOutAndAreClosed() throws IOException {
        List<Socket> silent = new ArrayList<>();
        try {
            for (int count = 0; count < 1100; count++) {
                silent.add(new Socket(
                        node(2).webAddress().host(), node(2).webAddress().port()));
            }
            assertThat(post(node(2), null, add("play-2", 0)).join()).startsWith("200 ");
            for (Socket socket : List.of(silent.getFirst(), silent.getLast())) {
                // At most a TLS alert comes before the end.
                assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(100);
            }
        } finally {
            for (Socket socket : silent) {
                socket.close();
            }
        }
    }

    @Test
    void largeBodiesTakeTurnsWhenTogetherTheyWouldFillTheHeap() {
        String body = "{\"vat\": \"play-0\", \"method\": \"name\"" + " ".repeat(15 << 20) + "}";
        var publisher = ofString(body);
        List<HttpClient> callers =
                IntStream.range(0, 30).mapToObj(_ -> connect(node(0))).toList();
        // With a key, each body is sent only once.
        List<CompletableFuture<String>> answers = callers.stream()
                .map(caller -> post(caller, node(0), "large-" + callers.indexOf(caller), publisher))
                .toList();
        assertThat(answers.stream().map(CompletableFuture::join)).containsOnly("200 {\"result\":\"play-0\"}");
    }

    /** Any HTTP client may send a POST again by itself, and not only a browser. */
    @Test
    void aPostWithNoKeyRunsOnlyAtAnAddressThatWorksOnce() throws Exception {
        HttpClient plain = HttpClient.newBuilder().sslContext(tls).build();
        CALLERS.add(plain);
        String body = "{\"vat\": \"play-2\", \"method\": \"fresh\", \"then\": [{\"method\": \"name\"}]}";
        HttpRequest.Builder request = HttpRequest.newBuilder(node(0).web().resolve("/call"))
                .header("Authorization", "Bearer " + cluster.operatorOptions().token())
                .POST(ofString(body));

        HttpResponse<String> redirect = plain.send(request.build(), HttpResponse.BodyHandlers.ofString());
        assertThat(redirect.statusCode()).isEqualTo(307);
        assertThat(redirect.body()).contains("curl -L");
        request.uri(
                redirect.uri().resolve(redirect.headers().firstValue("location").orElseThrow()));
        assertThat(plain.send(request.build(), HttpResponse.BodyHandlers.ofString())
                        .body())
                .contains("play-2");
        assertThat(plain.send(request.build(), HttpResponse.BodyHandlers.ofString())
                        .body())
                .contains("Resent", "UNKNOWN");

        request.setHeader("Authorization", "Bearer vat_revoked");
        HttpResponse<String> copy = plain.send(request.build(), HttpResponse.BodyHandlers.ofString());
        assertThat(copy.statusCode()).isEqualTo(502);
        assertThat(copy.body()).contains("BadToken", "UNKNOWN");
    }

    @Test
    void eachCallOfABatchHasItsOwnKeyAndOutcomeOnAnyNode() {
        try (Client client = Client.connect(cluster.operatorOptions())) {
            client.await(
                    client.create("batched", Playground.class, TestPrograms.trusted(client, Player.class, "batched")));
        }
        assertThat(post(node(0), "alone", add("batched", 0)).join()).isEqualTo("200 {\"result\":1}");
        List<String> calls = new ArrayList<>(List.of(
                keyed("alone", add("batched", 0)),
                keyed("alone", add("batched", 1)),
                keyed("lost", add("nobody", 0)),
                keyed("odd", "{'vat': 'batched', 'method': 'add', 'arguments': [{'$decimal': 1}]}"),
                keyed("unknown", "{'vat': 'batched', 'method': 'missing'}"),
                keyed("object", "{'vat': 'play-0', 'method': 'nextOf', 'arguments': [{'$vat': 'play-1'}]}")));
        IntStream.range(0, 300).forEach(item -> calls.add(keyed("item " + item, add("batched", item))));
        String body = "{\"calls\": [" + String.join(",", calls) + "]}";

        HttpResponse<String> first =
                postBatch(node(1), cluster.operatorOptions().token(), body);
        List<JsonNode> outcomes = JsonMapper.shared()
                .readTree(first.body())
                .get("outcomes")
                .valueStream()
                .toList();

        assertThat(outcomes.subList(0, 6))
                .map(it -> it.get("status").asInt())
                .containsExactly(200, 409, 404, 422, 422, 200);
        assertThat(outcomes.get(4).at("/error/certainty").asString()).isEqualTo("NOT_RUN");
        assertThat(outcomes.get(5).get("result").has("$reference")).isTrue();
        assertThat(outcomes.subList(6, 306))
                .map(it -> it.get("result").asInt())
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.rangeClosed(2, 301).boxed().toList());
        assertThat(postBatch(node(2), cluster.operatorOptions().token(), body).body())
                .isEqualTo(first.body());
        assertThat(post(node(0), "item 7", add("batched", 7)).join())
                .isEqualTo("200 {\"result\":" + outcomes.get(13).get("result") + "}");
    }

    @Test
    void aBatchThatIsMalformedOrTooLargeRunsNothing() {
        String token = cluster.operatorOptions().token();
        String sound = keyed("never run", add("play-0", 0));
        Map<String, Integer> statuses = Map.of(
                "[" + sound + "," + add("play-0", 0) + "]",
                400,
                "[" + sound + "," + keyed("\u00e9", add("play-0", 0)) + "]",
                400,
                "[" + sound + "," + keyed("padded ", add("play-0", 0)) + "]",
                400,
                "[" + sound + "," + keyed("k", "{'vat': 'play-0'}") + "]",
                400,
                "[" + (sound + ",").repeat(1000) + sound + "]",
                413,
                sound,
                400,
                "[]",
                200);

        new TreeMap<>(statuses)
                .forEach((calls, status) -> assertThat(postBatch(node(0), token, "{\"calls\": " + calls + "}")
                                .statusCode())
                        .isEqualTo(status));
        assertThat(postBatch(node(0), "vat_revoked", "{\"calls\": []}").body()).contains("BadToken", "UNKNOWN");
        assertThat(post(node(0), "never run", "{\"vat\": \"play-0\", \"method\": \"name\"}")
                        .join())
                .startsWith("200 ");
    }

    private static String keyed(String key, String call) {
        return "{\"key\": \"" + key + "\", " + call.replace('\'', '"').substring(1);
    }

    private static HttpResponse<String> postBatch(LocalNode node, String token, String body) {
        HttpRequest request = HttpRequest.newBuilder(node.web().resolve("/calls"))
                .header("Authorization", "Bearer " + token)
                .POST(ofString(body))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
    }

    @Test
    void aKeyOnABatchIsRefused() throws IOException {
        String bearer = "Authorization: bearer " + cluster.operatorOptions().token() + "\r\n";

        assertThat(status("POST /rpc HTTP/1.1\r\n" + bearer + "Idempotency-Key: k\r\nContent-Length: 0\r\n\r\n"))
                .contains("400");
    }

    /** A caller whose connection is open. Many handshakes at once can outlast the port's limit on a busy machine. */
    private static HttpClient connect(LocalNode node) {
        HttpClient caller = following();
        CALLERS.add(caller);
        var call = ofString("{\"vat\": \"play-0\", \"method\": \"name\"}");
        assertThat(post(caller, node, null, call).join()).startsWith("200 ");
        return caller;
    }

    private static HttpClient following() {
        return HttpClient.newBuilder()
                .sslContext(tls)
                // Without the optimising compiler AES is five times slower, and large bodies come near their deadline.
                .sslParameters(new SSLParameters(new String[] {"TLS_CHACHA20_POLY1305_SHA256"}))
                .followRedirects(HttpClient.Redirect.NORMAL)
                .build();
    }

    private static LocalNode node(int number) {
        return cluster.nodes().get(number);
    }

    private static String add(String vat, int item) {
        return "{\"vat\": \"%s\", \"method\": \"add\", \"arguments\": [%d]}".formatted(vat, item);
    }

    private static CompletableFuture<String> post(LocalNode node, String key, String body) {
        return post(http, node, key, ofString(body));
    }

    private static CompletableFuture<String> post(
            HttpClient caller, LocalNode node, String key, HttpRequest.BodyPublisher body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(node.web().resolve("/call"))
                .header("Authorization", "Bearer " + cluster.operatorOptions().token())
                .POST(body);
        if (key != null) {
            request.header("Idempotency-Key", key);
        }
        return caller.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response ->
                        response.statusCode() + " " + response.body().strip());
    }

    private static String status(String request) throws IOException {
        Address address = node(0).webAddress();
        try (Socket socket = tls.getSocketFactory().createSocket(address.host(), address.port())) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readNBytes(12), UTF_8);
        }
    }
}
