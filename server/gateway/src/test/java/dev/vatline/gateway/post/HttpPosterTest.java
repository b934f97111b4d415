package dev.vatline.gateway.post;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Worker;
import dev.vatline.node.outbound.PostClient;
import dev.vatline.node.outbound.ReplyHead;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Packed;
import dev.vatline.values.Scope;
import dev.vatline.values.ValueWriter;
import dev.vatline.values.service.HttpStatus;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk.Job;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.hc.client5.http.impl.InMemoryDnsResolver;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Posts to a socket of the test's own, which replies with exactly the bytes that it is told to. */
class HttpPosterTest {
    private record Posted(Worker.Attempt attempt, CompletableFuture<String> ending) {}

    private static final Scope NO_REFERENCES = (Scope) Proxy.newProxyInstance(
            Scope.class.getClassLoader(), new Class<?>[] {Scope.class}, InvocationHandler::invokeDefault);

    private static final String TRACE = "00-5b8aa5a2d2c872e8321cf37308d69df2-051581bf3cb55c13-01";

    @TempDir
    static Path spool;

    @TempDir
    static Path keys;

    private final List<String> bodies = new CopyOnWriteArrayList<>();
    private final AtomicInteger connections = new AtomicInteger();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final InMemoryDnsResolver names = new InMemoryDnsResolver();
    private PostClient http = new PostClient("test", names, Duration.ofHours(1));
    private final ReplyMemory replies = new ReplyMemory(HttpPoster.MOST_REPLY_BYTES);
    private HttpPoster poster = newService();
    private final List<String> headLines = new CopyOnWriteArrayList<>();
    private String path = "";
    private Optional<String> credentials = Optional.empty();
    private Outcome.Failure lastFailure;
    private ServerSocket server;
    private volatile String reply = reply(200, "1");

    @BeforeEach
    void listen() throws IOException {
        server = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
        names.add("bank.test", server.getInetAddress());
        var _ = threads.submit(() -> {
            while (true) {
                Socket socket = server.accept();
                connections.incrementAndGet();
                var _ = threads.submit(() -> serve(socket));
            }
        });
    }

    @AfterEach
    void close() throws IOException {
        http.close();
        server.close();
        threads.shutdownNow();
    }

    @Test
    void aSettledPromiseOfNothingIsPostedAsNull() {
        post(Promise.of(Optional.empty()), List.of(Promise.done()), Map.of("a", Promise.done()))
                .ending
                .join();
        assertThat(bodies).containsExactly("{\"method\":\"pay\",\"arguments\":[null,[null],{\"a\":null}]}");
    }

    @Test
    void aLargeReplyWaitsUntilAnEarlierOneIsReportedAndNoOtherDoes() throws InterruptedException {
        String large = '"' + "x".repeat(900_000) + '"';
        reply = reply(200, large);
        Posted first = post();
        assertThat(first.ending.join()).isEqualTo("final value");
        Posted second = post();
        while (second.attempt.excusedNanos() == 0 && !second.ending.isDone()) {
            Thread.sleep(1);
        }
        reply = reply(200, "1");
        assertThat(post().ending.join()).isEqualTo("final value");
        reply = reply(500, large);
        assertThat(post().ending.join()).isEqualTo("UNKNOWN HttpStatus");
        assertThat(second.ending).isNotDone();

        first.attempt.forget();
        assertThat(second.ending.join()).isEqualTo("final value");
    }

    @Test
    void aReplyWithNoContentEndsAtItsHeadWhateverThatSays() {
        for (String header : List.of("Transfer-Encoding: chunked", "Content-Length: 5")) {
            reply = "HTTP/1.1 204 No Content\r\n" + header + "\r\n\r\n";
            assertThat(post().ending.join()).isEqualTo("final value");
        }
    }

    @Test
    void aServiceWhoseRepliesStallLeavesRoomForAnother() throws InterruptedException {
        ReplyMemory.Share stalled = replies.new Share();
        assertThat(List.of(getsRoom(stalled), getsRoom(stalled), getsRoom(stalled)))
                .containsExactly(true, false, false);
        assertThat(getsRoom(replies.new Share())).isTrue();
    }

    @Test
    void manyServicesWhoseRepliesStallLeaveRoomForAnother() throws InterruptedException {
        reply = "HTTP/1.1 200 OK\r\n\r\n" + "x".repeat(900_000);
        List<Posted> stalled = new ArrayList<>();
        for (int service = 0; service < 20; service++) {
            stalled.add(post());
            poster = newService();
        }
        while (bodies.size() < stalled.size()) {
            Thread.sleep(1);
        }
        reply = reply(200, '"' + "x".repeat(900_000) + '"');
        assertThat(post().ending).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("final value");
        assertThat(stalled).noneMatch(post -> post.ending.isDone());
        stalled.forEach(post -> post.attempt.forget());
        stalled.forEach(post -> post.ending.join());
        assertThat(spool).isEmptyDirectory();
    }

    @Test
    void aReplyCanHaveAMebibyteAndNoMore() {
        reply = reply(200, '"' + "x".repeat(HttpPoster.MOST_REPLY_BYTES - 2) + '"');
        assertThat(post().ending.join()).isEqualTo("final value");
        poster = newService();
        reply = reply(200, '"' + "x".repeat(HttpPoster.MOST_REPLY_BYTES - 1) + '"');
        assertThat(post().ending.join()).isEqualTo("final UNKNOWN UnreadableResult");
    }

    @Test
    void anOddOrLargeHeadStillAnswers() {
        String plain = "Content-Length: 1\r\n\r\n7";
        for (String rest : List.of(
                "Content-Length: 1\r\n" + plain,
                "Transfer-Encoding: chunked\r\ntransfer-encoding: Chunked\r\n\r\n1\r\n7\r\n0\r\n\r\n",
                "Transfer-Encoding: identity\r\n" + plain,
                "Policy: " + "x".repeat(300_000) + "\r\n" + plain,
                "Set-Cookie: a=b\r\n".repeat(2_000) + plain,
                "debug\r\n" + plain)) {
            reply = "HTTP/1.1 200 OK\r\n" + rest;
            assertThat(post().ending.join()).as("%.40s", rest).isEqualTo("final value");
        }
        assertThat(connections).hasValue(1);
    }

    @Test
    void aHeadThatIsTooLargeOrHasTwoLengthsIsNoReply() {
        for (String headers : List.of("a: b\r\n".repeat(ReplyHead.MOST_BYTES / 4), "Content-Length: 1\r\n")) {
            reply = "HTTP/1.1 200 OK\r\n" + headers + "Content-Length: 2\r\n\r\n77";
            assertThat(post().ending.join()).isEqualTo("UNKNOWN NoReply");
        }
    }

    @Test
    void aRefusalNeedsNoJson() {
        reply = reply(422, "no such account");
        assertThat(post().ending.join()).isEqualTo("final THREW Refusal");
    }

    @Test
    void eachAddressOfANameIsTried() throws IOException {
        try (Socket deaf = new Socket()) {
            deaf.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), server.getLocalPort()));
            names.add("bank.test", deaf.getLocalAddress());
            assertThat(post().ending.join()).isEqualTo("NOT_RUN Unreachable");
            names.add("bank.test", deaf.getLocalAddress(), server.getInetAddress());
            assertThat(post().ending.join()).isEqualTo("final value");
        }
    }

    @Test
    void aConnectionIsUsedAgainButAPostThatItLosesIsNotRepeated() {
        Posted first = post();
        first.ending.join();
        first.attempt.forget();
        reply = "";
        assertThat(post().ending.join()).isEqualTo("UNKNOWN NoReply");
        assertThat(bodies).hasSize(2);
        assertThat(connections).hasValue(1);
    }

    @Test
    void aPostSaysWhereItsCallStandsAndWhatReplyItCanRead() {
        post().ending.join();
        assertThat(headLines)
                .contains(
                        "Host: bank.test:" + server.getLocalPort(),
                        "Vatline-Lane: Zo%C3%AB%20%0D%0A1",
                        "Vatline-Position: 7",
                        "traceparent: " + TRACE,
                        "Accept-Encoding: identity")
                .anyMatch(line -> line.startsWith("Accept: application/json"));
    }

    @ParameterizedTest
    @CsvSource({"/ü/я?q=😀, /%C3%BC/%D1%8F?q=%F0%9F%98%80", "//a/../b%2Fc#part, //a/../b%2Fc", "?q=a+b, /?q=a+b"})
    void anAddressIsSentAsItWasMeant(String given, String sent) {
        path = given;
        assertThat(post().ending.join()).isEqualTo("final value");
        assertThat(headLines).first().isEqualTo("POST " + sent + " HTTP/1.1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " \r\n", "Authorization:\n", "X-User: Zoë"})
    void credentialsThatAreEmptyOrCannotBeSentStopThePost(String file) throws IOException {
        useCredentials(file);
        assertThat(post().ending.join()).isEqualTo("NOT_RUN NoCredentials");
        assertThat(connections).hasValue(0);
    }

    @Test
    void credentialsCannotChangeHowABodyIsFramedOrEncoded() throws IOException {
        useCredentials("X-Key: k\nContent-Length: 1\nTransfer-Encoding: chunked\nAccept-Encoding: gzip\n");
        assertThat(post().ending.join()).isEqualTo("final value");
        assertThat(headLines).contains("X-Key: k").noneMatch(line -> line.matches(".*(gzip|chunked)"));
    }

    @Test
    void aRefusalInTheFormOfAProblemKeepsItsDetail() {
        reply = reply(422, "{\"type\": \"/no-funds\", \"title\": \"No funds\", \"detail\": \"5 short\"}");
        assertThat(post().ending.join()).isEqualTo("final THREW /no-funds");
        assertThat(lastFailure.message()).isEqualTo("5 short");
    }

    @Test
    void interimRepliesArePassedOver() {
        reply = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n" + reply(200, "1");
        assertThat(post().ending.join()).isEqualTo("final value");
    }

    @Test
    void aPauseThatTheReceiverAsksForIsReported() {
        reply = "HTTP/1.1 429 Slow Down\r\nRetry-After: 7\r\nContent-Length: 0\r\n\r\n";
        assertThat(post().ending.join()).isEqualTo("UNKNOWN HttpStatus");
        assertThat(HttpStatus.pauseMillis(Outcomes.toFailure(lastFailure))).isEqualTo(7000);
    }

    @ParameterizedTest
    @ValueSource(ints = {408, 421, 503})
    void aHostThatCannotServeLosesItsConnectionAndTheNameIsLookedUpAgain(int status) {
        reply = reply(status, "");
        post().ending.join();
        names.add("bank.test", InetAddress.ofLiteral("127.0.0.2"));
        assertThat(post().ending.join()).isEqualTo("NOT_RUN Unreachable");
    }

    @Test
    void aBusyConnectionEndsAtItsLifetime() {
        http.close();
        http = new PostClient("test", names, Duration.ofMillis(20));
        poster = newService();
        post().ending.join();
        names.add("bank.test", InetAddress.ofLiteral("127.0.0.2"));
        assertThat(Stream.generate(() -> post().ending.join()).limit(50_000).anyMatch("NOT_RUN Unreachable"::equals))
                .isTrue();
    }

    @Test
    void aConnectionThatItsServerIsAboutToCloseIsNotUsedAgain() throws InterruptedException {
        reply = "HTTP/1.1 200 OK\r\nKeep-Alive: timeout=1\r\nContent-Length: 1\r\n\r\n1";
        post().ending.join();
        Thread.sleep(10);
        post().ending.join();
        assertThat(connections).hasValue(2);
    }

    private void useCredentials(String lines) throws IOException {
        Path file = Files.createTempFile(keys, "bank", ".headers");
        Files.writeString(file, lines);
        credentials = Optional.of(file.getFileName().toString().replace(".headers", ""));
    }

    private HttpPoster newService() {
        return new HttpPoster(http, replies.new Share(), new ReplySpool(spool), keys, NO_REFERENCES, "bank");
    }

    /** Whether a reply of unknown length, which then stalls, gets its room at once. */
    private boolean getsRoom(ReplyMemory.Share service) throws InterruptedException {
        var reader = new CompletableFuture<Thread>();
        var taken = threads.submit(() -> {
            reader.complete(Thread.currentThread());
            service.newPart().take(HttpPoster.MOST_REPLY_BYTES);
            return null;
        });
        while (!taken.isDone() && reader.join().getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }
        return taken.isDone();
    }

    private Posted post(Object... arguments) {
        List<Object> call = new ArrayList<>(List.of(arguments));
        call.addFirst("pay");
        Value message = ValueWriter.write(NO_REFERENCES, out -> out.value(call));
        var ending = new CompletableFuture<String>();
        Worker.Attempt attempt = poster.post(
                new ServicePolicy.Endpoint("http://bank.test:" + server.getLocalPort() + path, credentials),
                new Job(
                        7,
                        new UUID(1, 2),
                        Packed.of(message, NO_REFERENCES),
                        Optional.of("Zoë \r\n1"),
                        Optional.of(TRACE)),
                message,
                (outcome, isFinal) -> {
                    lastFailure = outcome instanceof Outcome.Failure failure ? failure : null;
                    ending.complete((isFinal ? "final " : "")
                            + (outcome instanceof Outcome.Failure failure
                                    ? failure.certainty() + " " + failure.type()
                                    : "value"));
                });
        return new Posted(attempt, ending);
    }

    private Void serve(Socket socket) throws IOException {
        try (socket) {
            var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            int length = 0;
            for (String line; (line = in.readLine()) != null; ) {
                headLines.add(line);
                if (line.startsWith("Content-Length: ")) {
                    length = Integer.parseInt(line.substring("Content-Length: ".length()));
                } else if (line.isEmpty()) {
                    StringBuilder body = new StringBuilder();
                    while (body.length() < length) {
                        body.append((char) in.read());
                    }
                    String answer = reply;
                    bodies.add(body.toString());
                    if (answer.isEmpty()) {
                        break;
                    }
                    socket.getOutputStream().write(answer.getBytes(UTF_8));
                }
            }
        }
        return null;
    }

    private static String reply(int status, String body) {
        return "HTTP/1.1 " + status + " Any\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }
}
