package dev.vatline.gateway.post;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Worker;
import dev.vatline.values.Scope;
import dev.vatline.values.ValueWriter;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.wire.Outcome;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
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
import org.apache.hc.client5.http.impl.InMemoryDnsResolver;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Posts to a socket of the test's own, which replies with exactly the bytes that it is told to. */
class HttpPosterTest {
    private record Posted(Worker.Attempt attempt, CompletableFuture<String> ending) {}

    private static final Scope NO_REFERENCES = (Scope) Proxy.newProxyInstance(
            Scope.class.getClassLoader(), new Class<?>[] {Scope.class}, InvocationHandler::invokeDefault);

    @TempDir
    static Path spool;

    private final List<String> bodies = new CopyOnWriteArrayList<>();
    private final AtomicInteger connections = new AtomicInteger();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final InMemoryDnsResolver names = new InMemoryDnsResolver();
    private final CloseableHttpClient http = HttpPoster.newClient(names);
    private final ReplyMemory replies = new ReplyMemory(HttpPoster.MOST_REPLY_BYTES);
    private HttpPoster poster = newService();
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

    private HttpPoster newService() {
        return new HttpPoster(http, replies.new Share(), new ReplySpool(spool), Path.of(""), NO_REFERENCES, "bank");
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
        var ending = new CompletableFuture<String>();
        Worker.Attempt attempt = poster.post(
                new ServicePolicy.Endpoint("http://bank.test:" + server.getLocalPort(), Optional.empty()),
                new UUID(1, 2),
                ValueWriter.write(NO_REFERENCES, out -> out.value(call)),
                (outcome, isFinal) -> ending.complete((isFinal ? "final " : "")
                        + (outcome instanceof Outcome.Failure failure
                                ? failure.certainty() + " " + failure.type()
                                : "value")));
        return new Posted(attempt, ending);
    }

    private Void serve(Socket socket) throws IOException {
        try (socket) {
            var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            int length = 0;
            for (String line; (line = in.readLine()) != null; ) {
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
