package dev.vatline.node.outbound;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.ProxySelector;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.DefaultClientConnectionReuseStrategy;
import org.apache.hc.client5.http.impl.DefaultConnectionKeepAliveStrategy;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;

/**
 * Sends POSTs over pooled connections. It tries each of a name's addresses, follows no redirect, and repeats nothing. Once it has
 * connected, only an interrupt ends its waits, so use it on a virtual thread.
 */
public final class PostClient implements AutoCloseable {
    /** A busy connection would otherwise never learn that its name has gone to another host. */
    private static final Duration LIFETIME = Duration.ofSeconds(30);

    /** Many servers close an idle connection after five seconds, and a request that crosses the close has no reply. */
    private static final long IDLE_MILLIS = 4_000;

    /** How much sooner than a server says, for the same reason. */
    private static final long IDLE_MARGIN_MILLIS = 1_000;

    /** With any 5xx, these say that another connection, perhaps to another host, may do better. */
    private static final Set<Integer> ENDS_CONNECTION = Set.of(408, 421);

    /** The library keeps the headers that follow a chunked body, and each can be as long as a whole head. */
    private static final int MOST_TRAILERS = 16;

    private static final Pattern NOT_ASCII = Pattern.compile("[^\\p{ASCII}]+");

    /** Takes as much of a reply's body as is of use. */
    public interface BodyReader {
        byte[] read(int status, InputStream body) throws IOException, InterruptedException;
    }

    /** What a server said. The pause is what its {@code Retry-After} asks for, or zero. */
    public record Reply(int status, Duration pause, byte[] body) {}

    private final CloseableHttpClient http;

    /** @param release of Vatline, for the {@code User-Agent} */
    public PostClient(String release) {
        this(release, SystemDefaultDnsResolver.INSTANCE, LIFETIME);
    }

    public PostClient(String release, DnsResolver names, Duration lifetime) {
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
                        .setTimeToLive(TimeValue.of(lifetime))
                        .setValidateAfterInactivity(TimeValue.ZERO_MILLISECONDS)
                        .build())
                .build();
        http = HttpClients.custom()
                .setConnectionManager(connections)
                .setProxySelector(ProxySelector.getDefault())
                .setUserAgent("Vatline/" + release)
                .setDefaultRequestConfig(RequestConfig.custom()
                        .setAuthenticationEnabled(false)
                        .setProtocolUpgradeEnabled(false)
                        .build())
                .setConnectionReuseStrategy(PostClient::mayReuse)
                .setKeepAliveStrategy(PostClient::idleTime)
                .evictIdleConnections(TimeValue.ofMilliseconds(IDLE_MILLIS))
                .disableAutomaticRetries()
                .disableRedirectHandling()
                .disableCookieManagement()
                .disableContentCompression()
                .disableConnectionState()
                .build();
    }

    /** The address's letters outside ASCII are percent-encoded as UTF-8. */
    public static HttpPost request(String url, byte[] body) {
        var request = new HttpPost(NOT_ASCII.matcher(url).replaceAll(part -> URLEncoder.encode(part.group(), UTF_8)));
        request.setEntity(new ByteArrayEntity(body, null));
        return request;
    }

    public Reply send(HttpPost request, BodyReader reader) throws IOException, InterruptedException {
        request.removeHeaders("Content-Length");
        request.removeHeaders("Transfer-Encoding");
        // With no such header, a server may compress its reply in any way.
        request.setHeader("Accept-Encoding", "identity");
        try {
            ClassicHttpResponse reply = http.executeOpen(null, request, null);
            Header retryAfter = reply.getFirstHeader("Retry-After");
            HttpEntity entity = reply.getEntity();
            return new Reply(
                    reply.getCode(),
                    retryAfter == null ? Duration.ZERO : RetryAfter.pause(retryAfter.getValue(), Instant.now()),
                    entity == null ? new byte[0] : reader.read(reply.getCode(), entity.getContent()));
        } finally {
            // A reply that was read to its end has given its connection back. To close any other would read all the
            // rest.
            request.cancel();
        }
    }

    @Override
    public void close() {
        http.close(CloseMode.IMMEDIATE);
    }

    private static boolean mayReuse(HttpRequest request, HttpResponse reply, HttpContext context) {
        return reply.getCode() < 500
                && !ENDS_CONNECTION.contains(reply.getCode())
                && DefaultClientConnectionReuseStrategy.INSTANCE.keepAlive(request, reply, context);
    }

    /** To the library, zero means for ever. */
    private static TimeValue idleTime(HttpResponse reply, HttpContext context) {
        TimeValue offered = DefaultConnectionKeepAliveStrategy.INSTANCE.getKeepAliveDuration(reply, context);
        return TimeValue.ofMilliseconds(Math.clamp(offered.toMilliseconds() - IDLE_MARGIN_MILLIS, 1, IDLE_MILLIS));
    }
}
