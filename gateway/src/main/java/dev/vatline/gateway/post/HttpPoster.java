package dev.vatline.gateway.post;

import static dev.vatline.api.Failure.Certainty.NOT_RUN;
import static dev.vatline.api.Failure.Certainty.THREW;
import static dev.vatline.api.Failure.Certainty.UNKNOWN;

import dev.vatline.api.Failure;
import dev.vatline.client.Relay;
import dev.vatline.gateway.call.JsonValues;
import dev.vatline.platform.PrivateFiles;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;

/**
 * Makes each attempt as one POST, on a virtual thread. Failures are saved and shown to vats and observers, so none quotes the
 * address, a header, or a reply other than a refusal.
 *
 * @param credentials the folder of the files that endpoints name
 */
record HttpPoster(HttpClient http, Path credentials, Scope scope, String origin) implements Relay.Poster {
    private static final int MOST_REPLY_BYTES = 1 << 20;
    private static final int REFUSED = 422;

    static HttpClient newClient() {
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NEVER)
                .executor(Thread::startVirtualThread)
                .build();
    }

    @Override
    public Runnable post(ServicePolicy.Endpoint endpoint, UUID id, Value message, BiConsumer<Outcome, Boolean> done) {
        return Thread.startVirtualThread(() -> attempt(endpoint, id, message, done))::interrupt;
    }

    private void attempt(ServicePolicy.Endpoint endpoint, UUID id, Value message, BiConsumer<Outcome, Boolean> done) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(endpoint.url()));
        try {
            request.POST(HttpRequest.BodyPublishers.ofString(bodyOf(message)));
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
        request.setHeader("Content-Type", "application/json").setHeader("Idempotency-Key", id.toString());
        try {
            HttpResponse<InputStream> reply = http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
            try (InputStream in = reply.body()) {
                byte[] body = in.readNBytes(MOST_REPLY_BYTES + 1);
                int status = reply.statusCode();
                boolean isFinal = status / 100 == 2 || status == REFUSED;
                done.accept(
                        isFinal ? answer(status, body) : failure(UNKNOWN, "HttpStatus", Integer.toString(status)),
                        isFinal);
            }
        } catch (ConnectException _) {
            done.accept(failure(NOT_RUN, "Unreachable", "the node cannot connect to the address"), false);
        } catch (IOException | InterruptedException | RuntimeException error) {
            done.accept(failure(UNKNOWN, "NoReply", error.getClass().getSimpleName()), false);
        }
    }

    private String bodyOf(Value message) {
        List<?> call = (List<?>) Objects.requireNonNull(Values.decode(message, Object.class, scope));
        return JsonValues.write(
                new TreeMap<>(Map.of("method", call.getFirst(), "arguments", call.subList(1, call.size())))
                        .descendingMap());
    }

    private static boolean addHeaders(Path file, HttpRequest.Builder request) {
        try {
            PrivateFiles.requirePrivate(file);
            Files.readString(file)
                    .replace("\uFEFF", "")
                    .lines()
                    .filter(line -> !line.isBlank())
                    .map(line -> line.split(":", 2))
                    .forEach(header -> request.header(header[0].strip(), header[1].strip()));
            return true;
        } catch (IOException | RuntimeException _) {
            return false;
        }
    }

    private Outcome answer(int status, byte[] body) {
        try {
            Object json = body.length == 0 || body.length > MOST_REPLY_BYTES ? null : JsonValues.read(body);
            if (status == REFUSED) {
                Map<?, ?> fields = json instanceof Map<?, ?> map ? map : Map.of();
                return failure(
                        THREW,
                        fields.get("type") instanceof String type ? type : "Refusal",
                        fields.get("message") instanceof String text ? text : "");
            }
            return body.length > MOST_REPLY_BYTES
                    ? failure(UNKNOWN, "UnreadableResult", "the reply has over 1 MiB")
                    : Outcomes.of(json, scope);
        } catch (IllegalArgumentException _) {
            return failure(UNKNOWN, "UnreadableResult", "the reply is not JSON within a value's limits");
        }
    }

    private Outcome failure(Failure.Certainty certainty, String type, String message) {
        return Outcomes.rejection(new Failure(certainty, type, message, origin), origin);
    }
}
