package dev.vatline.bench.web;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.FutureListener;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Kept HTTPS connections to one port, with one request at a time on each. The JDK's client takes about as much processor time for a
 * POST as the nodes do, so a benchmark that used it would largely measure that.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each failure reaches its request's answer.
final class HttpConnections implements AutoCloseable {
    record Answer(String body, @Nullable String redirect) {}

    private static final AttributeKey<CompletableFuture<Answer>> AWAITED = AttributeKey.valueOf("awaited");
    private static final int MOST_THREADS = 4;
    private static final int ANSWER_BYTES = 1 << 20;

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, MOST_THREADS), NioIoHandler.newFactory());
    private final ChannelPool pool;

    HttpConnections(URI port, Path authority) {
        SslContext tls = trusting(authority);
        Bootstrap dialer = new Bootstrap()
                .group(loops)
                .channel(NioSocketChannel.class)
                .remoteAddress(port.getHost(), port.getPort());
        pool = new SimpleChannelPool(dialer, new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel socket) {
                socket.attr(AWAITED).set(new CompletableFuture<>());
                socket.pipeline()
                        .addLast(
                                tls.newHandler(socket.alloc(), port.getHost(), port.getPort()),
                                new HttpClientCodec(),
                                new HttpObjectAggregator(ANSWER_BYTES),
                                new Answers());
            }
        });
    }

    CompletableFuture<Answer> send(FullHttpRequest request) {
        var answer = new CompletableFuture<Answer>();
        ChannelFutureListener written = write -> {
            if (!write.isSuccess()) {
                answer.completeExceptionally(write.cause());
            }
        };
        FutureListener<Channel> connected = socket -> {
            if (socket.isSuccess()) {
                socket.getNow().attr(AWAITED).set(answer);
                socket.getNow().writeAndFlush(request).addListener(written);
            } else {
                answer.completeExceptionally(socket.cause());
            }
        };
        pool.acquire().addListener(connected);
        return answer;
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private static SslContext trusting(Path authority) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(authority.toFile())
                    .build();
        } catch (SSLException error) {
            throw new UncheckedIOException("cannot trust " + authority, error);
        }
    }

    private final class Answers extends SimpleChannelInboundHandler<FullHttpResponse> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            CompletableFuture<Answer> awaited = context.channel().attr(AWAITED).get();
            pool.release(context.channel());
            awaited.complete(new Answer(
                    response.content().toString(StandardCharsets.UTF_8),
                    response.headers().get(HttpHeaderNames.LOCATION)));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            exceptionCaught(context, new ClosedChannelException());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            context.channel().attr(AWAITED).get().completeExceptionally(failure);
            context.close();
        }
    }
}
