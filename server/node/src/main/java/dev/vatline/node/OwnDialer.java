package dev.vatline.node;

import dev.vatline.node.config.NodeConfig;
import dev.vatline.platform.Address;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Pipe;
import dev.vatline.platform.netty.NettyNetwork;
import dev.vatline.platform.tls.Tls;
import dev.vatline.platform.wire.ClusterMap;
import org.jspecify.annotations.Nullable;

/** How the clients in a node's own process reach the cluster. */
final class OwnDialer implements Dialer {
    private final Node node;
    private final NodeConfig config;
    private final Tls tls;
    private final Loop firstLoop;
    private @Nullable Dialer network;

    OwnDialer(Node node, NodeConfig config, Tls tls, Loop firstLoop) {
        this.tls = tls;
        this.node = node;
        this.config = config;
        this.firstLoop = firstLoop;
    }

    @Override
    public Connection dial(Address address, Loop loop, Connection.Listener listener) {
        ClusterMap.Member self = node.metadata().map().named(config.name());
        return self != null && self.address().equals(address)
                ? Pipe.dial(node, firstLoop, loop, listener)
                : network().dial(address, loop, listener);
    }

    private synchronized Dialer network() {
        if (network == null) {
            network = new NettyNetwork(tls, NodeProcess.injection(config));
        }
        return network;
    }
}
