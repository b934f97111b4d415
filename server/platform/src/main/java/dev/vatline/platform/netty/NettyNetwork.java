package dev.vatline.platform.netty;

import dev.vatline.platform.Acceptor;
import dev.vatline.platform.Address;
import dev.vatline.platform.Connection;
import dev.vatline.platform.FileHandles;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Network;
import dev.vatline.platform.Precedence;
import dev.vatline.platform.inject.InjectedLink;
import dev.vatline.platform.inject.Injection;
import dev.vatline.platform.tls.Tls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The real network: TCP with TLS 1.3, on {@link NettyLoop}s. It has no threads of its own, and any loop may use it. */
public final class NettyNetwork implements Network {
    private static final int CONNECT_MILLIS = 3_000;

    private final Tls tls;
    private final @Nullable Injection injection;
    private final @Nullable NettyLoop handshakes;
    private final Function<String, List<InetAddress>> names;

    public NettyNetwork(Tls tls) {
        this(tls, null);
    }

    /** With an injection, its delay, loss and partitions apply to the connections that this side dials. */
    public NettyNetwork(Tls tls, @Nullable Injection injection) {
        this(tls, injection, null);
    }

    /** With a loop for handshakes, a connection reaches its own loop only when it is ready for packets. */
    public NettyNetwork(Tls tls, @Nullable Injection injection, @Nullable NettyLoop handshakes) {
        this(tls, injection, handshakes, HostNames::addressesOf);
    }

    /** With another way to look up a host. It may block, and gives no address for an unknown host. */
    public NettyNetwork(
            Tls tls,
            @Nullable Injection injection,
            @Nullable NettyLoop handshakes,
            Function<String, List<InetAddress>> names) {
        this.names = names;
        this.handshakes = handshakes;
        this.tls = tls;
        this.injection = injection;
    }

    @Override
    public Port listen(Address address, Loop loop, Acceptor acceptor) {
        NettyLoop home = NettyLoop.of(loop);
        NettyLoop first = Objects.requireNonNullElse(handshakes, home);
        Strangers strangers = new Strangers(first, Strangers.MOST, Strangers.WAIT_NANOS);
        return NettyPort.secure(tls, first, home, acceptor, strangers).bind(address);
    }

    /** Listens for another protocol. The taker gets each socket on the loop, before it is registered with any. */
    public static Port listenForSockets(Address address, NettyLoop loop, Consumer<Channel> taker) {
        return new NettyPort(loop, FileHandles.LIMIT / 2, taker).bind(address);
    }

    @Override
    public Connection dial(Address address, Loop loop, Connection.Listener listener) {
        return dial(address, Precedence.CLIENT, loop, listener);
    }

    @Override
    public Connection dial(Address address, Precedence precedence, Loop loop, Connection.Listener listener) {
        NettyLoop home = NettyLoop.of(loop);
        NettyLoop owner = Objects.requireNonNullElse(handshakes, home);
        var connection = new NettyConnection(owner, home, listener);
        var resolved = new AtomicReference<List<InetAddress>>(List.of());
        Runnable resolve = () -> resolved.set(names.apply(address.host()));
        Runnable connect = () -> connect(
                connection,
                precedence,
                listener.handshakeMillis(),
                owner,
                address,
                Objects.requireNonNull(resolved.get()));
        if (NetUtil.isValidIpV4Address(address.host())) {
            resolve.run();
            owner.execute(connect);
        } else {
            owner.offload(resolve, _ -> connect.run());
        }
        return connection;
    }

    private void connect(
            NettyConnection connection,
            Precedence precedence,
            long handshakeMillis,
            NettyLoop loop,
            Address address,
            List<InetAddress> untried) {
        if (connection.hasEnded()) {
            return;
        }
        if (untried.isEmpty()) {
            connection.abort("no such host: " + address.host());
            return;
        }
        Channel channel;
        try {
            channel = Sockets.dialling();
        } catch (ChannelException noHandles) {
            connection.abort(Reasons.of(noHandles));
            return;
        }
        Sockets.tune(channel);
        channel.config().setConnectTimeoutMillis(CONNECT_MILLIS);
        if (injection != null) {
            channel.pipeline().addLast(new InjectedLink(injection, address, Sockets.UNACKNOWLEDGED_MILLIS));
        }
        ChannelHandler events = connection.attach(channel);
        SslHandler handshake = tls.dialling(channel.alloc(), precedence);
        handshake.setHandshakeTimeoutMillis(handshakeMillis);
        channel.pipeline().addLast(handshake, events);
        loop.eventLoop().register(channel).addListener(registered -> {
            if (!registered.isSuccess()) {
                connection.abort(Reasons.of(registered.cause()));
                return;
            }
            channel.connect(new InetSocketAddress(untried.getFirst(), address.port()))
                    .addListener(connected -> {
                        if (!connected.isSuccess() && untried.size() > 1) {
                            channel.pipeline().remove(events);
                            var _ = channel.close();
                            connect(
                                    connection,
                                    precedence,
                                    handshakeMillis,
                                    loop,
                                    address,
                                    untried.subList(1, untried.size()));
                        } else if (!connected.isSuccess()) {
                            connection.abort(Reasons.of(connected.cause()));
                        }
                    });
        });
    }
}
