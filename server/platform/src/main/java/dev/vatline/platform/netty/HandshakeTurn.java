package dev.vatline.platform.netty;

import dev.vatline.platform.HandshakeQueue;
import dev.vatline.platform.Loop;
import dev.vatline.platform.Precedence;
import dev.vatline.platform.tls.Tls;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import org.jspecify.annotations.Nullable;

/** Holds an accepted connection's first TLS message until its turn in the queue, and then gives way to TLS. {@link Strangers} keeps its deadline. */
final class HandshakeTurn extends AbstractSniHandler<Boolean> {
    private static final int MOST_HELLO_BYTES = 16 << 10;

    private final Tls tls;
    private final HandshakeQueue queue;
    private final Runnable claimsToBeNode;

    HandshakeTurn(Tls tls, HandshakeQueue queue, Runnable claimsToBeNode) {
        super(MOST_HELLO_BYTES, 0);
        this.claimsToBeNode = claimsToBeNode;
        this.tls = tls;
        this.queue = queue;
    }

    @Override
    protected Future<Boolean> lookup(ChannelHandlerContext context, @Nullable String serverName) {
        context.channel().config().setAutoRead(false);
        if (Tls.precedenceOf(serverName) != Precedence.CLIENT) {
            claimsToBeNode.run();
        }
        Promise<Boolean> hasTurn = context.executor().newPromise();
        Loop.Timer place = queue.add(
                WaitingRoom.machineOf(context.channel()), Tls.precedenceOf(serverName), () -> hasTurn.trySuccess(true));
        context.channel().closeFuture().addListener(_ -> {
            if (hasTurn.trySuccess(false)) {
                place.cancel();
            }
        });
        return hasTurn;
    }

    @Override
    protected void onLookupComplete(
            ChannelHandlerContext context, @Nullable String serverName, Future<Boolean> hasTurn) {
        if (Boolean.TRUE.equals(hasTurn.getNow())) {
            context.channel().config().setAutoRead(true);
            SslHandler handshake = tls.accepting(context.alloc());
            handshake.setHandshakeTimeoutMillis(0);
            context.pipeline().replace(this, "tls", handshake);
        }
    }
}
