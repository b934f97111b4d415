package dev.vatline.bench.web;

import dev.vatline.cluster.LocalCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Sends POSTs to the first node's {@code /call}, over kept connections, for methods that answer with a count. */
public final class Poster implements AutoCloseable {
    private static final Pattern RESULT = Pattern.compile("\\{\"result\":([0-9]+)}\\s*");

    private final HttpClient http;
    private final HttpRequest.Builder blank;

    public Poster(LocalCluster cluster) {
        http = Web.client(cluster);
        blank = HttpRequest.newBuilder(cluster.nodes().getFirst().web().resolve("/call"))
                .header("Authorization", Web.authorization(cluster));
    }

    /**
     * With no idempotency key, it follows the port's redirect.
     *
     * @param arguments in JSON, with commas between them
     */
    public CompletableFuture<Long> call(String vat, String method, String arguments, @Nullable String key) {
        HttpRequest.Builder request = blank.copy()
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"vat\":\"" + vat + "\",\"method\":\"" + method + "\",\"arguments\":[" + arguments + "]}"));
        if (key != null) {
            request.header("Idempotency-Key", key);
        }
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> countIn(response.body()));
    }

    @Override
    public void close() {
        http.shutdownNow();
    }

    private static long countIn(String body) {
        Matcher result = RESULT.matcher(body);
        if (!result.matches()) {
            throw new IllegalStateException("a POST was answered with " + body);
        }
        return Long.parseLong(result.group(1));
    }
}
