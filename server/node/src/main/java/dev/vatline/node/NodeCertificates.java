package dev.vatline.node;

import dev.vatline.node.config.NodeConfig;
import dev.vatline.node.telemetry.TrustReport;
import dev.vatline.platform.tls.Reloaded;
import dev.vatline.platform.tls.Tls;
import dev.vatline.platform.tls.WebTls;
import io.netty.handler.ssl.SslContext;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The certificates that a node's two ports use. It reads their files again every second, on a thread of its own. */
final class NodeCertificates implements AutoCloseable {
    private record OfWeb(SslContext context, Instant expiry) {}

    final Tls tls;

    private final NodeConfig.@Nullable Identity webIdentity;

    /** Null unless the web port has a certificate that is not the node's. */
    private final @Nullable Reloaded<OfWeb> web;

    private final ScheduledExecutorService reader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("vatline-certificates").daemon().factory());

    /** Throws, with a message for an operator, if a file cannot be used. */
    NodeCertificates(NodeConfig config) {
        tls = config.readTls();
        NodeConfig.Identity shown = config.web() == null ? null : config.web().identity();
        webIdentity = shown;
        web = shown == null
                        || shown.equals(new NodeConfig.Identity(
                                config.tls().certificate(), config.tls().key()))
                ? null
                : new Reloaded<>(
                        List.of(shown.certificate(), shown.key()),
                        () -> new OfWeb(
                                WebTls.triedContext(shown.certificate(), shown.key()),
                                Tls.expiryOf(shown.certificate())));
    }

    void watch() {
        var _ = reader.scheduleWithFixedDelay(tls::refresh, 1, 1, TimeUnit.SECONDS);
        if (web != null) {
            var _ = reader.scheduleWithFixedDelay(web::refresh, 1, 1, TimeUnit.SECONDS);
        }
    }

    /** It gives null for plain HTTP. */
    Supplier<@Nullable SslContext> forWeb() {
        Reloaded<OfWeb> separate = web;
        if (separate != null) {
            return () -> separate.get().context;
        }
        Supplier<SslContext> own = WebTls.ofNode(tls);
        return () -> webIdentity == null ? null : own.get();
    }

    /** When the authority's, the node's and the web port's certificates expire, by those kinds. */
    Map<String, Instant> expiries() {
        Tls.Summary summary = tls.summary();
        Map<String, Instant> expiries =
                new TreeMap<>(Map.of("authority", summary.authorityExpiry(), "node", summary.nodeExpiry()));
        if (webIdentity != null) {
            expiries.put("web", web == null ? summary.nodeExpiry() : web.get().expiry);
        }
        return expiries;
    }

    TrustReport trust() {
        Tls.Summary summary = tls.summary();
        return new TrustReport(
                summary.trusted(),
                summary.vouching(),
                tls.problem().isEmpty() && web != null ? web.problem() : tls.problem());
    }

    @Override
    public void close() {
        reader.shutdown();
    }
}
