package dev.vatline.bench.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.cluster.LocalCluster;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Sends POSTs to the first node's {@code /call}, over kept connections, for methods that answer with a count. */
public final class Poster implements AutoCloseable {
    private static final Pattern RESULT = Pattern.compile("\\{\"result\":([0-9]+)}\\s*");

    private final URI address;
    private final String authorization;
    private final HttpConnections connections;

    public Poster(LocalCluster cluster) {
        this(cluster, cluster.operatorOptions().token());
    }

    public Poster(LocalCluster cluster, String token) {
        address = cluster.nodes().getFirst().web().resolve("/call");
        authorization = "Bearer " + token;
        connections = new HttpConnections(address, Web.authority(cluster));
    }

    /**
     * With no idempotency key, it follows the port's redirect.
     *
     * @param arguments in JSON, with commas between them
     */
    public CompletableFuture<Long> call(String vat, String method, String arguments, @Nullable String key) {
        String body = "{\"vat\":\"" + vat + "\",\"method\":\"" + method + "\",\"arguments\":[" + arguments + "]}";
        return post(address, body, key)
                .thenCompose(answer -> answer.redirect() == null
                        ? CompletableFuture.completedFuture(answer)
                        : post(address.resolve(answer.redirect()), body, key))
                .thenApply(answer -> countIn(answer.body()));
    }

    /** Returns the body of the answer. */
    CompletableFuture<String> postBatch(String body) {
        return post(address.resolve("/calls"), body, null).thenApply(HttpConnections.Answer::body);
    }

    @Override
    public void close() {
        connections.close();
    }

    private CompletableFuture<HttpConnections.Answer> post(URI target, String body, @Nullable String key) {
        String path = target.getRawPath() + (target.getRawQuery() == null ? "" : "?" + target.getRawQuery());
        var request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.POST, path, Unpooled.wrappedBuffer(body.getBytes(UTF_8)));
        request.headers()
                .set(HttpHeaderNames.HOST, target.getRawAuthority())
                .set(HttpHeaderNames.AUTHORIZATION, authorization)
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, request.content().readableBytes());
        if (key != null) {
            request.headers().set("Idempotency-Key", key);
        }
        return connections.send(request);
    }

    private static long countIn(String body) {
        Matcher result = RESULT.matcher(body);
        if (!result.matches()) {
            throw new IllegalStateException("a POST was answered with " + body);
        }
        return Long.parseLong(result.group(1));
    }
}
