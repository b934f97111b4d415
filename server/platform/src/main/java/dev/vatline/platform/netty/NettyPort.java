package dev.vatline.platform.netty;

import dev.vatline.platform.Acceptor;
import dev.vatline.platform.Address;
import dev.vatline.platform.FileHandles;
import dev.vatline.platform.HandshakeQueue;
import dev.vatline.platform.Network;
import dev.vatline.platform.tls.Tls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket. Netty's own bootstrap binds in a later task, so it could not be awaited from the loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel that it cannot register.
final class NettyPort extends ChannelInboundHandlerAdapter implements Network.Port {
    private static final Logger LOG = LoggerFactory.getLogger(NettyPort.class);

    /** Of all ports. Those leave a quarter of the process's handles for its files and dials, so no caller can stop a replica. */
    private static final AtomicInteger ACCEPTED = new AtomicInteger();

    private final long mostAccepted;
    private final Channel socket = Sockets.listening();
    private final NettyLoop loop;
    private final Consumer<Channel> taker;
    private boolean isFull;

    /** Accepts and shakes hands on one loop, and gives each connection to the acceptor on another, or on the same. */
    static NettyPort secure(Tls tls, NettyLoop handshakes, NettyLoop home, Acceptor acceptor, Strangers strangers) {
        HandshakeQueue queue =
                new HandshakeQueue(handshakes, Runtime.getRuntime().availableProcessors());
        return new NettyPort(handshakes, FileHandles.LIMIT / 4 * 3, channel -> {
            var connection = new AcceptedConnection(tls, handshakes, home, acceptor, strangers);
            strangers.add(connection, WaitingRoom.machineOf(channel));
            channel.pipeline()
                    .addLast(
                            new HandshakeTurn(tls, queue, () -> strangers.prolong(connection)),
                            connection.attach(channel));
            handshakes.eventLoop().register(channel);
        });
    }

    NettyPort(NettyLoop loop, long mostAccepted, Consumer<Channel> taker) {
        this.mostAccepted = mostAccepted;
        this.loop = loop;
        this.taker = taker;
    }

    NettyPort bind(Address address) {
        var local = new InetSocketAddress(address.host(), address.port());
        socket.pipeline().addLast(this);
        loop.eventLoop().register(socket).syncUninterruptibly();
        ChannelFuture bound = local.isUnresolved()
                ? socket.newFailedFuture(new UnknownHostException("no such host"))
                : socket.bind(local).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new UncheckedIOException(
                    "cannot listen on " + address + ": " + Reasons.of(bound.cause()), new IOException(bound.cause()));
        }
        return this;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        if (ACCEPTED.get() >= mostAccepted) {
            channel.unsafe().closeForcibly();
            if (!isFull) {
                LOG.warn(
                        "Refusing connections on {}, to keep file handles for storage: raise the limit of {}",
                        socket.localAddress(),
                        FileHandles.LIMIT);
            }
            isFull = true;
            return;
        }
        isFull &= ACCEPTED.incrementAndGet() > mostAccepted / 2;
        channel.closeFuture().addListener(_ -> ACCEPTED.decrementAndGet());
        Sockets.tune(channel);
        taker.accept(channel);
    }

    /** With no file handles left, accepting again at once would spin. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        LOG.warn("Cannot accept connections on {} for a second: {}", socket.localAddress(), Reasons.of(failure));
        socket.config().setAutoRead(false);
        loop.schedule(TimeUnit.SECONDS.toNanos(1), () -> socket.config().setAutoRead(true));
    }

    @Override
    public void close() {
        if (socket.isOpen()) {
            socket.close().awaitUninterruptibly();
        }
    }
}
