package dev.vatline.gateway.web;

import dev.vatline.node.Node;
import dev.vatline.node.access.Token;
import dev.vatline.node.map.TokenCheck;
import dev.vatline.platform.wire.FromNode.Cause;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds a request's token, and has the node check it as it checks a Java client's. */
final class Bearers {
    /** A browser cannot set a header on a WebSocket, so it offers this subprotocol and then the token as another. */
    static final String SUBPROTOCOL = "bearer";

    private static final Pattern HEADER = Pattern.compile("bearer +(\\S+)", Pattern.CASE_INSENSITIVE);
    private static final Pattern OFFER = Pattern.compile(SUBPROTOCOL + " *, *([^\\s,]+)");

    private Bearers() {}

    /** Fails with a {@link Rejection}. It may complete on another thread. */
    static CompletableFuture<Request.Bearer> check(Node node, HttpHeaders headers, Channel socket) {
        String secret = find(HEADER, headers.get(HttpHeaderNames.AUTHORIZATION));
        if (secret == null) {
            secret = find(OFFER, headers.get(HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL));
        }
        return secret == null
                ? CompletableFuture.failedFuture(
                        new Rejection(
                                401,
                                "NoToken",
                                "send a token, as the header Authorization: Bearer TOKEN. If your HTTP client drops that at a redirect, send /call an Idempotency-Key, or use a WebSocket: neither is redirected"))
                : check(node, secret, socket);
    }

    private static CompletableFuture<Request.Bearer> check(Node node, String secret, Channel socket) {
        Token known = node.token(secret);
        if (known != null) {
            return CompletableFuture.completedFuture(new Request.Bearer(known, secret));
        }
        var verdict = new CompletableFuture<Request.Bearer>();
        node.checkToken(secret, new TokenCheck.Asker() {
            @Override
            public boolean keepsWaiting() {
                return socket.isOpen();
            }

            @Override
            public void recognized(Token token) {
                verdict.complete(new Request.Bearer(token, secret));
            }

            @Override
            public void refused(Cause cause, String reason) {
                verdict.completeExceptionally(
                        cause.isFinal()
                                ? new Rejection(401, "BadToken", reason)
                                : new Rejection(503, "Unavailable", reason));
            }
        });
        return verdict;
    }

    private static @Nullable String find(Pattern pattern, @Nullable String header) {
        Matcher matcher = pattern.matcher(header == null ? "" : header);
        return matcher.matches() ? matcher.group(1) : null;
    }
}
