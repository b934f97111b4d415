package dev.vatline.gateway.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answers that are the same for every route, and how an answer is put into HTTP. */
final class HttpReplies {
    private static final Logger LOG = LoggerFactory.getLogger(HttpReplies.class);

    /** Any origin may ask, because a page has no power here but the token that it sends itself. */
    private static final HttpReply PREFLIGHT = HttpReply.text(204, "")
            .with("Access-Control-Allow-Methods", "GET, POST")
            .with(
                    "Access-Control-Allow-Headers",
                    "authorization, content-type, idempotency-key, prefer, traceparent, tracestate")
            .with("Access-Control-Max-Age", "86400");

    private static final int PART_BYTES = 64 << 10;

    private HttpReplies() {}

    static WebRoutes.Route choose(List<WebRoutes.Route> routes, HttpMethod asked) {
        HttpMethod method = asked.equals(HttpMethod.HEAD) ? HttpMethod.GET : asked;
        for (WebRoutes.Route route : routes) {
            if (route.method().equals(method)) {
                return route;
            }
            if (route.isShared() && method.equals(HttpMethod.OPTIONS)) {
                return always(PREFLIGHT);
            }
            // Some load balancers probe with OPTIONS, and must hear what a GET would.
            if (route.access().isOpen() && route.method().equals(HttpMethod.GET) && method.equals(HttpMethod.OPTIONS)) {
                return route;
            }
        }
        if (routes.isEmpty()) {
            return always(new Rejection(404, "NotFound", "nothing is served at this address").reply());
        }
        String allowed = routes.stream().map(route -> route.method().name()).collect(Collectors.joining(", "));
        HttpReply.Content reply = method.equals(HttpMethod.OPTIONS)
                ? HttpReply.text(204, "")
                : new Rejection(405, "WrongMethod", "this address takes " + allowed).reply();
        return always(reply.with("Allow", allowed));
    }

    /** Never fails. */
    static CompletionStage<HttpReply> ask(WebRoutes.Route route, Request request) {
        boolean isKeyed =
                request.header(Request.KEY_HEADER) != null || request.path().equals(Request.BATCH_PATH);
        try {
            return route.handler().handle(request).exceptionally(failure -> of(failure, isKeyed));
        } catch (RuntimeException failure) {
            return of(failure, isKeyed).now();
        }
    }

    static HttpReply.Content of(Throwable failure, boolean isKeyed) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof Rejection rejection) {
            return (isKeyed ? rejection.ofKeyed() : rejection).reply();
        }
        LOG.error("A web request met an error", failure);
        return new Rejection(500, "InternalError", "the node's log has the cause").reply();
    }

    static FullHttpResponse response(HttpReply.Content content, boolean isShared, boolean keepsAlive) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(content.status()),
                Unpooled.wrappedBuffer(content.body()));
        HttpHeaders headers = response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, content.type())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, content.body().length)
                .set(HttpHeaderNames.CONNECTION, keepsAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set("x-content-type-options", "nosniff");
        if (isShared) {
            headers.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                    .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*");
        }
        content.headers().forEach(headers::set);
        return response;
    }

    /** Sends it in parts, and runs {@code moved} as each but the last is taken. */
    @SuppressWarnings("FutureReturnValueIgnored") // If a part fails, so does the last.
    static ChannelFuture send(Channel socket, FullHttpResponse response, Runnable moved) {
        ByteBuf body = response.content();
        if (body.readableBytes() <= PART_BYTES) {
            return socket.writeAndFlush(response);
        }
        socket.write(new DefaultHttpResponse(response.protocolVersion(), response.status(), response.headers()));
        while (body.readableBytes() > PART_BYTES) {
            socket.write(new DefaultHttpContent(body.readRetainedSlice(PART_BYTES)))
                    .addListener(written -> {
                        if (written.isSuccess()) {
                            moved.run();
                        }
                    });
        }
        return socket.writeAndFlush(new DefaultLastHttpContent(body));
    }

    static void upgrade(
            Channel socket, HttpRequest head, HttpReply.Upgrade upgrade, ChannelHandler replaced, Inflow.Meter meter) {
        var frames = WebSocketDecoderConfig.newBuilder()
                .maxFramePayloadLength(upgrade.messageBytes())
                .closeOnProtocolViolation(false)
                .build();
        var whole = new DefaultFullHttpRequest(head.protocolVersion(), head.method(), head.uri());
        whole.headers().set(head.headers());
        try {
            var _ = new WebSocketServerHandshaker13(head.uri(), Bearers.SUBPROTOCOL, frames).handshake(socket, whole);
        } catch (WebSocketHandshakeException notOne) {
            throw new Rejection(426, "NotAWebSocket", "a GET of this address must open a WebSocket");
        }
        socket.pipeline()
                .remove(replaced)
                .addLast(
                        new WebSocketFrameAggregator(upgrade.messageBytes()),
                        meter.afterEachMessage(),
                        upgrade.handler());
    }

    private static WebRoutes.Route always(HttpReply reply) {
        return new WebRoutes.Route(HttpMethod.GET, "*", Access.ANYONE, 16 << 10, false, _ -> reply.now());
    }
}
