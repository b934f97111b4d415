package dev.vatline.gateway.post;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.THREW;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Relay;
import dev.vatline.client.Worker;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.platform.PrivateFiles;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.ProxySelector;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * Makes each attempt as one POST, on a virtual thread. Failures are saved and shown to vats and observers, so none quotes the
 * address, a header, or a reply other than a refusal.
 *
 * @param credentials the folder of the files that endpoints name
 */
record HttpPoster(
        CloseableHttpClient http,
        ReplyMemory.Share replies,
        ReplySpool spool,
        Path credentials,
        Scope scope,
        String origin)
        implements Relay.Poster {
    /** About what an attempt takes of the heap: its thread, its connection's buffers, and the start of its reply. */
    static final int ATTEMPT_BYTES = 64 << 10;

    static final int MOST_REPLY_BYTES = 1 << 20;

    /** A reply of this size never waits behind larger ones. */
    private static final int SMALL_REPLY_BYTES = 8 << 10;

    /** The library keeps the headers that follow a chunked body, and each can be as long as a whole head. */
    private static final int MOST_TRAILERS = 16;

    private static final int REFUSED = 422;

    /** While it is being parsed, a reply can take 25 times its size. */
    private static final Object PARSING = new Object();

    /** It tries each of a name's addresses, and repeats nothing by itself. Once it has connected, only an interrupt ends its waits. */
    static CloseableHttpClient newClient(DnsResolver names) {
        var heads = Http1Config.custom()
                .setMaxLineLength(ReplyHead.MOST_BYTES)
                .setMaxHeaderCount(MOST_TRAILERS)
                .build();
        var connections = PoolingHttpClientConnectionManagerBuilder.create()
                .useSystemProperties()
                .setDnsResolver(names)
                .setConnectionFactory(ManagedHttpClientConnectionFactory.builder()
                        .http1Config(heads)
                        .responseParserFactory(_ -> ReplyHead::parse)
                        .build())
                .setMaxConnTotal(Integer.MAX_VALUE)
                .setMaxConnPerRoute(Integer.MAX_VALUE)
                .setDefaultSocketConfig(
                        SocketConfig.custom().setSoTimeout(Timeout.DISABLED).build())
                .setDefaultConnectionConfig(ConnectionConfig.custom()
                        .setConnectTimeout(Timeout.ofSeconds(5))
                        .setValidateAfterInactivity(TimeValue.ZERO_MILLISECONDS)
                        .build())
                .build();
        return HttpClients.custom()
                .setConnectionManager(connections)
                .setProxySelector(ProxySelector.getDefault())
                .setDefaultRequestConfig(RequestConfig.custom()
                        .setAuthenticationEnabled(false)
                        .setProtocolUpgradeEnabled(false)
                        .build())
                .evictIdleConnections(TimeValue.ofSeconds(5))
                .disableAutomaticRetries()
                .disableRedirectHandling()
                .disableCookieManagement()
                .disableContentCompression()
                .disableConnectionState()
                .build();
    }

    /** An interrupt closes a virtual thread's socket. */
    private record Post(Thread thread, ReplyMemory.Part room) implements Worker.Attempt {
        @Override
        public CompletableFuture<Void> cancel() {
            thread.interrupt();
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public long excusedNanos() {
            return room.waitedNanos();
        }

        @Override
        public void forget() {
            thread.interrupt();
            room.end();
        }
    }

    @Override
    public Worker.Attempt post(
            ServicePolicy.Endpoint endpoint, UUID id, Value message, BiConsumer<Outcome, Boolean> done) {
        ReplyMemory.Part room = replies.newPart();
        return new Post(Thread.startVirtualThread(() -> attempt(endpoint, id, message, room, done)), room);
    }

    private void attempt(
            ServicePolicy.Endpoint endpoint,
            UUID id,
            Value message,
            ReplyMemory.Part room,
            BiConsumer<Outcome, Boolean> done) {
        HttpPost request = new HttpPost(endpoint.url());
        try {
            request.setEntity(new ByteArrayEntity(bodyOf(message).getBytes(StandardCharsets.UTF_8), null));
        } catch (RuntimeException error) {
            done.accept(Outcomes.notRun(error, origin), true);
            return;
        }
        Optional<String> file = endpoint.credentials().map(name -> name + ".headers");
        if (file.isPresent() && !addHeaders(credentials.resolve(file.get()), request)) {
            done.accept(
                    failure(
                            NOT_RUN,
                            "NoCredentials",
                            "the node needs %s beside its key, with lines such as `Name: value`, and not readable by every user"
                                    .formatted(file.get())),
                    false);
            return;
        }
        request.setHeader("Content-Type", "application/json");
        request.setHeader("Idempotency-Key", id.toString());
        try {
            Reply reply = send(request, room);
            done.accept(
                    isFinal(reply.status)
                            ? answer(reply)
                            : failure(UNKNOWN, "HttpStatus", Integer.toString(reply.status)),
                    isFinal(reply.status));
        } catch (ConnectException | ConnectTimeoutException | NoRouteToHostException | UnknownHostException _) {
            done.accept(failure(NOT_RUN, "Unreachable", "the node cannot connect to the address"), false);
        } catch (IOException | InterruptedException | RuntimeException error) {
            done.accept(failure(UNKNOWN, "NoReply", error.getClass().getSimpleName()), false);
        }
    }

    /** @param body or as much of it as is of use */
    private record Reply(int status, byte[] body) {}

    private Reply send(HttpPost request, ReplyMemory.Part room) throws IOException, InterruptedException {
        try {
            ClassicHttpResponse reply = http.executeOpen(null, request, null);
            HttpEntity entity = reply.getEntity();
            if (entity == null) {
                return new Reply(reply.getCode(), new byte[0]);
            }
            InputStream in = entity.getContent();
            byte[] body = in.readNBytes(SMALL_REPLY_BYTES);
            if (body.length == SMALL_REPLY_BYTES && isFinal(reply.getCode())) {
                body = spool.read(new SequenceInputStream(new ByteArrayInputStream(body), in), MOST_REPLY_BYTES, room);
            }
            return new Reply(reply.getCode(), body);
        } finally {
            // A reply that was read to its end has given its connection back. To close any other would read all the
            // rest.
            request.cancel();
        }
    }

    private static boolean isFinal(int status) {
        return status / 100 == 2 || status == REFUSED;
    }

    private String bodyOf(Value message) {
        List<?> call = (List<?>) Objects.requireNonNull(plain(Values.decode(message, Object.class, scope)));
        return JsonValues.write(
                new TreeMap<>(Map.of("method", call.getFirst(), "arguments", call.subList(1, call.size())))
                        .descendingMap());
    }

    /** A settled promise of nothing is the one thing without a reference that is not read as plain data. */
    private static @Nullable Object plain(@Nullable Object value) {
        return switch (value) {
            case Promise<?> settled -> plain(settled.get());
            case List<?> items -> JsonValues.eachItem(items, HttpPoster::plain);
            case Map<?, ?> fields -> JsonValues.eachField(fields, HttpPoster::plain);
            case null, default -> value;
        };
    }

    private static boolean addHeaders(Path file, HttpPost request) {
        try {
            PrivateFiles.requirePrivate(file);
            HttpHeaders checked = new DefaultHttpHeaders();
            Files.readString(file)
                    .replace("\uFEFF", "")
                    .lines()
                    .filter(line -> !line.isBlank())
                    .map(line -> line.split(":", 2))
                    .forEach(header -> checked.add(header[0].strip(), header[1].strip()));
            checked.forEach(header -> request.addHeader(header.getKey(), header.getValue()));
            return true;
        } catch (IOException | RuntimeException _) {
            return false;
        }
    }

    private Outcome answer(Reply reply) {
        if (reply.body.length < SMALL_REPLY_BYTES) {
            return parse(reply.status, reply.body);
        }
        synchronized (PARSING) {
            return parse(reply.status, reply.body);
        }
    }

    private Outcome parse(int status, byte[] body) {
        try {
            Object json = body.length == 0 || body.length > MOST_REPLY_BYTES ? null : JsonValues.read(body);
            if (status == REFUSED) {
                return refusal(json instanceof Map<?, ?> fields ? fields : Map.of());
            }
            return body.length > MOST_REPLY_BYTES
                    ? failure(UNKNOWN, "UnreadableResult", "the reply has over 1 MiB")
                    : Outcomes.of(json, scope);
        } catch (IllegalArgumentException _) {
            return status == REFUSED
                    ? refusal(Map.of())
                    : failure(UNKNOWN, "UnreadableResult", "the reply is not JSON within a value's limits");
        }
    }

    private Outcome refusal(Map<?, ?> fields) {
        return failure(
                THREW,
                fields.get("type") instanceof String type ? type : "Refusal",
                fields.get("message") instanceof String text ? text : "");
    }

    private Outcome failure(Failure.Certainty certainty, String type, String message) {
        return Outcomes.rejection(new Failure(certainty, type, message, origin), origin);
    }
}
