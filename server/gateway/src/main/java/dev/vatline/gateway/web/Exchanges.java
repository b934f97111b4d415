package dev.vatline.gateway.web;

import dev.vatline.node.metadata.Self;
import dev.vatline.platform.Loop;
import dev.vatline.runtime.Role;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection's requests, one at a time. Nothing is read while a token is being checked, and no more than one read is
 * kept while a request is being answered. Every wait for the other side has a deadline.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write that fails closes the socket.
final class Exchanges extends ChannelInboundHandlerAdapter implements Answering {
    private static final Logger LOG = LoggerFactory.getLogger(Exchanges.class);
    private static final long STRANGER_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long ADMITTED_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** After a refusal the rest of the body is read and dropped this long, or its sender might never see the answer. */
    private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private sealed interface Stage {}

    private enum Simple implements Stage {
        IDLE,
        CHECKING,
        ANSWERING,
        ENDING
    }

    private record Reading(
            WebRoutes.Route route,
            HttpRequest head,
            QueryStringDecoder target,
            Request.@Nullable Bearer bearer,
            ByteArrayOutputStream body)
            implements Stage {}

    private final Lobby lobby;
    private final Channel socket;
    private final Inflow.Meter meter;
    private final Queue<Object> unread = new ArrayDeque<>();
    private Stage stage = Simple.IDLE;
    private Loop.Timer deadline = () -> {};
    private boolean isDraining;
    private boolean isShared;
    private boolean isKeyed;
    private boolean mayBeCopy;
    private CompletableFuture<Void> answered = new CompletableFuture<>();

    Exchanges(Lobby lobby, Channel socket, Inflow.Meter meter) {
        this.meter = meter;
        this.lobby = lobby;
        this.socket = socket;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        awaitPeer();
        socket.read();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        unread.add(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        drain();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        stage = Simple.ENDING;
        deadline.cancel();
        answered.complete(null);
        unread.forEach(ReferenceCountUtil::release);
        unread.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        LOG.debug("Closing {}", socket, failure);
        socket.close();
    }

    @Override
    public boolean owesAnswer() {
        return stage != Simple.IDLE && stage != Simple.ENDING;
    }

    private void drain() {
        if (isDraining) {
            return;
        }
        isDraining = true;
        while (stage != Simple.CHECKING && stage != Simple.ANSWERING && !unread.isEmpty()) {
            Object message = unread.remove();
            try {
                if (stage == Simple.IDLE && message instanceof HttpRequest head) {
                    begin(head);
                } else if (stage instanceof Reading reading && message instanceof HttpContent content) {
                    gather(reading, content);
                }
            } catch (RuntimeException failure) {
                refuse(failure);
            } finally {
                ReferenceCountUtil.release(message);
            }
        }
        isDraining = false;
        // This also goes on during an answer, to notice a caller who has gone.
        if (unread.isEmpty() && stage != Simple.CHECKING) {
            socket.read();
        }
    }

    private void begin(HttpRequest head) {
        isShared = false;
        isKeyed = head.headers().contains(Request.KEY_HEADER);
        mayBeCopy = false;
        Throwable malformed = head.decoderResult().cause();
        if (malformed != null) {
            throw malformed instanceof TooLongFrameException
                    ? new Rejection(431, "HeadTooLarge", String.valueOf(malformed.getMessage()))
                    : new Rejection(400, "BadRequest", "this is not an HTTP/1.1 request");
        }
        QueryStringDecoder target = target(head);
        isKeyed |= target.path().equals(Request.BATCH_PATH);
        List<WebRoutes.Route> routes = lobby.routes.at(target.path());
        isShared = routes.stream().anyMatch(WebRoutes.Route::isShared);
        mayBeCopy = isShared && target.parameters().containsKey(Request.TICKET_PARAMETER);
        WebRoutes.Route route = HttpReplies.choose(routes, head.method());
        if (route.access() == Access.BALANCER && lobby.isFull()) {
            throw tooManyConnections();
        }
        if (route.access().isOpen()) {
            read(route, head, target, null);
            return;
        }
        stage = Simple.CHECKING;
        onLoop(Bearers.check(lobby.node, head.headers(), socket), bearer -> {
            if (route.access() == Access.OBSERVER && !bearer.token().grant().may(Role.OBSERVE)) {
                throw new Rejection(403, "NotAllowed", "the token " + bearer + " has no right to observe");
            }
            if (route.access() != Access.MONITOR && lobby.node.isAlone()) {
                throw new Rejection(503, "Unavailable", Self.ALONE);
            }
            if (!lobby.admit(socket)) {
                throw tooManyConnections();
            }
            read(route, head, target, bearer);
        });
    }

    private static Rejection tooManyConnections() {
        return new Rejection(503, "TooManyConnections", "this node has reached web.max_connections");
    }

    private static QueryStringDecoder target(HttpRequest head) {
        try {
            // RFC 9112 has servers accept a whole URL too.
            var target = head.uri().startsWith("/")
                    ? new QueryStringDecoder(head.uri())
                    : new QueryStringDecoder(URI.create(head.uri()));
            var _ = target.path();
            var _ = target.parameters();
            return target;
        } catch (IllegalArgumentException malformed) {
            throw new Rejection(
                    400,
                    "BadRequest",
                    "the address is malformed, or has a % that is not followed by two hexadecimal digits");
        }
    }

    private void read(
            WebRoutes.Route route, HttpRequest head, QueryStringDecoder target, Request.@Nullable Bearer bearer) {
        checkLength(route, HttpUtil.getContentLength(head, 0L));
        if (HttpUtil.is100ContinueExpected(head)) {
            socket.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        stage = new Reading(route, head, target, bearer, new ByteArrayOutputStream());
        if (bearer != null) {
            awaitPeer();
        }
    }

    private void gather(Reading reading, HttpContent content) {
        if (content.decoderResult().isFailure()) {
            throw new Rejection(400, "BadRequest", "the body is not framed as its headers say");
        }
        checkLength(
                reading.route, reading.body.size() + (long) content.content().readableBytes());
        reading.body.writeBytes(ByteBufUtil.getBytes(content.content()));
        if (content instanceof LastHttpContent) {
            stage = Simple.ANSWERING;
            deadline.cancel();
            answered = new CompletableFuture<>();
            var body = new Body(reading.body.toByteArray(), meter);
            var request = new Request(reading.head, reading.target, body, reading.bearer, lobby.loop, socket, answered);
            onLoop(HttpReplies.ask(reading.route, request), reply -> answer(request, reply));
        }
    }

    private static void checkLength(WebRoutes.Route route, long bytes) {
        if (bytes > route.bodyBytes()) {
            throw new Rejection(413, "BodyTooLarge", "a body here may have up to " + route.bodyBytes() + " bytes");
        }
    }

    private void answer(Request request, HttpReply reply) {
        HttpRequest head = request.head();
        request.body().release();
        meter.finishMessage();
        switch (reply) {
            case HttpReply.Upgrade upgrade -> HttpReplies.upgrade(socket, head, upgrade, this, meter);
            case HttpReply.Content content -> {
                boolean keepsAlive = HttpUtil.isKeepAlive(head) && !lobby.isFinishing();
                awaitPeer();
                HttpReplies.send(socket, HttpReplies.response(content, isShared, keepsAlive), this::awaitPeer)
                        .addListener(written -> {
                            answered.complete(null);
                            if (written.isSuccess() && keepsAlive) {
                                stage = Simple.IDLE;
                                closeAfter(lobby.isStranger(socket) ? STRANGER_NANOS : lobby.idleNanos);
                                drain();
                            } else {
                                socket.close();
                            }
                        });
            }
        }
    }

    private void refuse(Throwable failure) {
        stage = Simple.ENDING;
        socket.pipeline().remove(meter);
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        Throwable shown = mayBeCopy && cause instanceof Rejection rejection ? rejection.ofPossibleCopy() : failure;
        socket.writeAndFlush(HttpReplies.response(HttpReplies.of(shown, isKeyed), isShared, false));
        closeAfter(LINGER_NANOS);
    }

    private <T> void onLoop(CompletionStage<T> step, Consumer<T> then) {
        step.whenComplete((value, failure) -> {
            Runnable next = () -> {
                try {
                    if (stage != Simple.ENDING && failure == null) {
                        then.accept(value);
                    } else if (stage != Simple.ENDING) {
                        refuse(failure);
                    }
                } catch (RuntimeException thrown) {
                    refuse(thrown);
                }
                drain();
            };
            if (lobby.loop.isCurrentThread()) {
                next.run();
            } else {
                lobby.loop.execute(next);
            }
        });
    }

    private void awaitPeer() {
        closeAfter(lobby.isStranger(socket) ? STRANGER_NANOS : ADMITTED_NANOS);
    }

    private void closeAfter(long nanos) {
        deadline.cancel();
        deadline = lobby.loop.schedule(nanos, () -> {
            if (stage instanceof Reading && meter.hasWaited()) {
                refuse(Rejection.overloaded());
                drain();
            } else {
                socket.close();
            }
        });
    }
}
