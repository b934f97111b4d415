package dev.vatline.gateway.post;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.THREW;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Relay;
import dev.vatline.client.Worker;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.node.outbound.PostClient;
import dev.vatline.platform.PrivateFiles;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.service.HttpStatus;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk.Job;
import dev.vatline.values.topic.Batch;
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
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.jspecify.annotations.Nullable;

/**
 * Makes each attempt as one POST, on a virtual thread. Failures are saved and shown to vats and observers, so none quotes the
 * address, a header, or a reply other than a refusal.
 *
 * @param credentials the folder of the files that endpoints name
 */
record HttpPoster(
        PostClient http, ReplyMemory.Share replies, ReplySpool spool, Path credentials, Scope scope, String origin)
        implements Relay.Poster {
    /** About what an attempt takes of the heap: its thread, its connection's buffers, and the start of its reply. */
    static final int ATTEMPT_BYTES = 64 << 10;

    static final int MOST_REPLY_BYTES = 1 << 20;

    /** A reply of this size never waits behind larger ones. */
    private static final int SMALL_REPLY_BYTES = 8 << 10;

    private static final int REFUSED = 422;

    /** Some servers would choose XML. The last part keeps one that labels JSON as text from answering 406. */
    private static final String ACCEPTED = "application/json, application/problem+json, */*;q=0.1";

    /** While it is being parsed, a reply can take 25 times its size. */
    private static final Object PARSING = new Object();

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
            ServicePolicy.Endpoint endpoint, Job job, Value message, BiConsumer<Outcome, Boolean> done) {
        ReplyMemory.Part room = replies.newPart();
        return new Post(Thread.startVirtualThread(() -> attempt(endpoint, job, message, room, done)), room);
    }

    private void attempt(
            ServicePolicy.Endpoint endpoint,
            Job job,
            Value message,
            ReplyMemory.Part room,
            BiConsumer<Outcome, Boolean> done) {
        byte[] body;
        try {
            body = bodyOf(message).getBytes(StandardCharsets.UTF_8);
        } catch (RuntimeException error) {
            done.accept(Outcomes.notRun(error, origin), true);
            return;
        }
        HttpPost request = PostClient.request(endpoint.url(), body);
        Optional<String> file = endpoint.credentials().map(name -> name + ".headers");
        if (file.isPresent() && !addHeaders(credentials.resolve(file.get()), request)) {
            done.accept(
                    failure(
                            NOT_RUN,
                            "NoCredentials",
                            "the node needs %s beside its key, not readable by every user, with one or more lines of ASCII such as `Name: value`"
                                    .formatted(file.get())),
                    false);
            return;
        }
        describe(job, request);
        try {
            PostClient.Reply reply = http.send(request, (status, in) -> read(status, in, room));
            done.accept(isFinal(reply.status()) ? answer(reply) : tryLater(reply), isFinal(reply.status()));
        } catch (ConnectException | ConnectTimeoutException | NoRouteToHostException | UnknownHostException _) {
            done.accept(failure(NOT_RUN, "Unreachable", "the node cannot connect to the address"), false);
        } catch (IOException | InterruptedException | RuntimeException error) {
            done.accept(failure(UNKNOWN, "NoReply", error.getClass().getSimpleName()), false);
        }
    }

    private static void describe(Job job, HttpPost request) {
        request.setHeader("Content-Type", "application/json");
        if (!request.containsHeader("Accept")) {
            request.setHeader("Accept", ACCEPTED);
        }
        request.setHeader("Idempotency-Key", job.id().toString());
        job.lane().ifPresent(lane -> {
            request.setHeader(
                    "Vatline-Lane",
                    URLEncoder.encode(lane, StandardCharsets.UTF_8).replace("+", "%20"));
            request.setHeader("Vatline-Position", job.number());
        });
        job.traceparent().ifPresent(trace -> request.setHeader("traceparent", trace));
    }

    private byte[] read(int status, InputStream in, ReplyMemory.Part room) throws IOException, InterruptedException {
        byte[] start = in.readNBytes(SMALL_REPLY_BYTES);
        return start.length == SMALL_REPLY_BYTES && isFinal(status)
                ? spool.read(new SequenceInputStream(new ByteArrayInputStream(start), in), MOST_REPLY_BYTES, room)
                : start;
    }

    private Outcome tryLater(PostClient.Reply reply) {
        return Outcomes.rejection(HttpStatus.failure(reply.status(), reply.pause(), origin), origin);
    }

    private static boolean isFinal(int status) {
        return status / 100 == 2 || status == REFUSED;
    }

    private String bodyOf(Value message) {
        Optional<Batch> batch = Batch.in(message);
        if (batch.isPresent()) {
            return JsonValues.write(Map.of("events", batch.get().plain()));
        }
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
            return !checked.isEmpty()
                    && checked.entries().stream()
                            .allMatch(header -> header.getValue().matches("[\\t -~]+"));
        } catch (IOException | RuntimeException _) {
            return false;
        }
    }

    private Outcome answer(PostClient.Reply reply) {
        if (reply.body().length < SMALL_REPLY_BYTES) {
            return parse(reply.status(), reply.body());
        }
        synchronized (PARSING) {
            return parse(reply.status(), reply.body());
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

    /** A problem in the form of RFC 9457 has a detail or a title in place of a message. */
    private Outcome refusal(Map<?, ?> fields) {
        String message = Stream.of("message", "detail", "title")
                .flatMap(name -> fields.get(name) instanceof String text ? Stream.of(text) : Stream.empty())
                .findFirst()
                .orElse("");
        return failure(THREW, fields.get("type") instanceof String type ? type : "Refusal", message);
    }

    private Outcome failure(Failure.Certainty certainty, String type, String message) {
        return Outcomes.rejection(new Failure(certainty, type, message, origin), origin);
    }
}
