package dev.vatline.node;

import dev.vatline.node.config.NodeConfig;
import dev.vatline.node.telemetry.Exporter;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Network;
import dev.vatline.platform.netty.NettyLoop;
import dev.vatline.platform.netty.NettyNetwork;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.time.Instant;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's second port, for HTTP. Until somebody connects it is only a listening socket, so it costs an idle node no
 * thread, no classes and no time at the start.
 */
public final class WebPort implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WebPort.class);

    /** What serves the port. It is made of clients of the node, so it is in a later module, and is found as a service. */
    public interface Server {
        /** Returns quickly, because it runs on a loop of the node. */
        void start(Site site);

        /** Takes a socket that is not registered with a loop. */
        void accept(Channel socket);

        /** Blocks for a few seconds at most, while the requests that have come get their answers. */
        void close();
    }

    /**
     * The node that a server stands in front of.
     *
     * @param exporter null unless a collector is configured
     * @param dialer reaches any node as a client does, and this one with no socket
     * @param mostPacketBytes the largest packet that a client may send
     * @param tls is asked for each connection, and gives null for plain HTTP
     */
    public record Site(
            Node node,
            @Nullable Exporter exporter,
            NodeConfig config,
            NodeConfig.Web web,
            Dialer dialer,
            int mostPacketBytes,
            Supplier<@Nullable SslContext> tls,
            Supplier<Map<String, Instant>> certificateExpiries) {}

    private final Site site;
    private final Network.Port port;
    private volatile @Nullable Server server;

    WebPort(
            Node node,
            @Nullable Exporter exporter,
            NodeConfig config,
            NodeConfig.Web web,
            NettyLoop loop,
            int mostPacketBytes,
            NodeCertificates certificates) {
        site = new Site(
                node,
                exporter,
                config,
                web,
                new OwnDialer(node, config, certificates.tls.asClient(), loop),
                mostPacketBytes,
                certificates.forWeb(),
                certificates::expiries);
        port = NettyNetwork.listenForSockets(web.listen(), loop, this::accept);
        LOG.info("The web port is {}://{}", web.identity() == null ? "http" : "https", web.listen());
    }

    @Override
    public void close() {
        port.close();
        Server started = server;
        if (started != null) {
            started.close();
        }
    }

    private void accept(Channel socket) {
        Server started = server;
        if (started == null) {
            started = ServiceLoader.load(Server.class).findFirst().orElseThrow();
            started.start(site);
            server = started;
        }
        started.accept(socket);
    }
}
