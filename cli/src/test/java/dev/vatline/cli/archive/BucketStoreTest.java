package dev.vatline.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.vatline.node.archive.ArchiveStore;
import dev.vatline.node.backup.BackupException;
import dev.vatline.platform.PrivateFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bucket whose server, on the loopback address, misbehaves. */
class BucketStoreTest {
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final AtomicInteger requests = new AtomicInteger();

    @TempDir
    Path folder;

    BucketStoreTest() throws IOException {}

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void anUploadIsRepeatedAfterItStallsAndAfterItIsRefused() throws IOException {
        ArchiveStore store = open(Duration.ofSeconds(3), exchange -> {
            int number = requests.incrementAndGet();
            if (number > 1) {
                answer(exchange, number < 4 ? 503 : 200, "");
            }
        });

        store.put("log/1", new byte[16 << 20]);

        assertThat(requests).hasValueGreaterThanOrEqualTo(4);
    }

    @Test
    void aListingGoesOnFromItsLastNameAndThroughEmptyPages() throws IOException {
        ArchiveStore store = open(exchange -> {
            String query = exchange.getRequestURI().getQuery();
            answer(
                    exchange,
                    200,
                    query.contains("marker=cuts/2")
                            ? page(true, "<NextMarker>further</NextMarker>")
                            : query.contains("marker=further")
                                    ? page(false, "", "cuts/3")
                                    : page(true, "", "cuts/1", "cuts/2"));
        });

        assertThat(store.list("cuts")).containsExactly("cuts/1", "cuts/2", "cuts/3");
    }

    @Test
    void anAnswerThatBreaksOffInADateIsAskedForAgain() throws IOException {
        ArchiveStore store = open(exchange -> {
            if (requests.incrementAndGet() == 1) {
                exchange.getResponseHeaders().set("Last-Modified", "Sun, 10 Jan");
            }
            answer(exchange, 200, "");
        });

        assertThat(store.has("cluster")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void aPageThatBreaksOffIsAskedForAgain(int length) throws IOException {
        String page = page(false, "", "cuts/1");
        ArchiveStore store = open(
                exchange -> answer(exchange, 200, requests.incrementAndGet() == 1 ? page.substring(0, length) : page));

        assertThat(store.list("cuts")).containsExactly("cuts/1");
    }

    @Test
    void aListingThatCannotBeContinuedIsRefused() throws IOException {
        ArchiveStore store = open(exchange -> answer(exchange, 200, page(true, "", "cuts/1")));

        assertThatThrownBy(() -> store.list("cuts")).hasMessageContaining("does not go on");
    }

    @Test
    void aKeyIsUsedOnceItIsInTheFileAndAFileThatIsHalfWrittenFailsOnlyThatCall() throws IOException {
        List<String> signatures = new CopyOnWriteArrayList<>();
        ArchiveStore store = open(exchange -> {
            signatures.add(exchange.getRequestHeaders().getFirst("Authorization"));
            answer(exchange, 200, "");
        });
        Path file = folder.resolve("bucket.toml");
        String settings = Files.readString(file);

        Files.writeString(file, "");
        assertThatThrownBy(() -> store.has("cluster")).isInstanceOf(BackupException.class);
        Files.writeString(file, settings.replace("older", "newer"));

        assertThat(store.has("cluster")).isTrue();
        assertThat(signatures.getLast()).contains("Credential=newer/");
    }

    @Test
    void aDeletionThatIsRefusedFailsLikeAnyCall() throws IOException {
        ArchiveStore store = open(exchange -> answer(exchange, 403, ""));

        assertThatThrownBy(() -> store.delete(List.of("log/1", "log/2")))
                .isInstanceOf(BackupException.class)
                .hasMessageContaining("cannot delete");
    }

    private ArchiveStore open(HttpHandler handler) throws IOException {
        return open(BucketStore.LONGEST_ATTEMPT, handler);
    }

    private ArchiveStore open(Duration longestAttempt, HttpHandler handler) throws IOException {
        server.createContext("/", handler);
        server.start();
        Path file = folder.resolve("bucket.toml");
        PrivateFiles.create(file, """
                endpoint = "http://127.0.0.1:%d"
                region = "local"
                bucket = "backups"
                access_key = "older"
                secret_key = "only-for-this-test"
                """.formatted(server.getAddress().getPort()));
        return new BucketStore(file, longestAttempt);
    }

    private static String page(boolean isTruncated, String more, String... keys) {
        return Stream.of(keys)
                .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
                .collect(Collectors.joining(
                        "",
                        "<ListBucketResult><IsTruncated>" + isTruncated + "</IsTruncated>" + more,
                        "</ListBucketResult>"));
    }

    private static void answer(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }
}
