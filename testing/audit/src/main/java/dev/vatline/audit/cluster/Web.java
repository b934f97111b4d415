package dev.vatline.audit.cluster;

import dev.vatline.audit.check.WebReply;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Callers of the nodes' web ports. */
public final class Web {
    /** Short, so that a caller often gives up on a request that is still running. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Path authority;
    private final Path javaScript;
    private final Map<String, HttpClient> byAuthorities = new ConcurrentHashMap<>();

    /** Takes the program that calls through the package {@code capnweb}. */
    Web(Path authority, Path javaScript) {
        this.authority = authority;
        this.javaScript = javaScript;
    }

    private HttpClient http() {
        return byAuthorities.computeIfAbsent(
                Disk.read(authority),
                authorities -> HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .followRedirects(HttpClient.Redirect.NORMAL)
                        .sslContext(trusting(authorities))
                        .build());
    }

    public WebReply post(Node node, String token, @Nullable String key, String json) {
        return post(node, "/call", token, key, json);
    }

    public WebReply post(Node node, String path, String token, @Nullable String key, String json) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(node.web() + path))
                .header("Authorization", "Bearer " + token)
                .timeout(TIMEOUT)
                .POST(HttpRequest.BodyPublishers.ofString(json));
        if (key != null) {
            request.header("Idempotency-Key", key);
        }
        return http().sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> new WebReply(
                        node.name(), response.statusCode(), response.body().strip()))
                .exceptionally(error -> new WebReply(node.name(), WebReply.NO_ANSWER, error.toString()))
                .join();
    }

    /** Opens a WebSocket, and returns its end. */
    public CompletableFuture<String> openSocket(Node node, String token) {
        CompletableFuture<String> end = new CompletableFuture<>();
        Waiting.join(http().newWebSocketBuilder()
                .header("Authorization", "Bearer " + token)
                .buildAsync(URI.create(node.web().replace("https", "wss") + "/rpc"), new WebSocket.Listener() {
                    @Override
                    public CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
                        end.complete(status + " " + reason);
                        return end;
                    }

                    @Override
                    public void onError(WebSocket socket, Throwable error) {
                        end.complete(error.toString());
                    }
                }));
        return end;
    }

    /** Runs the JavaScript caller once, and returns its record. */
    public JsonNode runJavaScript(Node node, String token, String plan) {
        ProcessBuilder builder = new ProcessBuilder("node", javaScript.toString(), node.web(), plan);
        builder.environment().put("NODE_EXTRA_CA_CERTS", authority.toString());
        builder.environment().put("VATLINE_TOKEN", token);
        Launcher.Reply reply = Launcher.finish(builder.redirectErrorStream(true));
        if (reply.exitCode() != 0) {
            throw new IllegalStateException(plan + " on " + node.name() + " ended with " + reply);
        }
        return Launcher.lastJson(reply);
    }

    private static SSLContext trusting(String authorities) {
        try (InputStream pem = new ByteArrayInputStream(authorities.getBytes(StandardCharsets.US_ASCII))) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry("authority-" + store.size(), each);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException error) {
            throw new IllegalStateException(error);
        }
    }
}
