package dev.vatline.gateway.capnweb;

import dev.vatline.gateway.session.CallerMemory;
import dev.vatline.gateway.session.ResendGuard;
import dev.vatline.gateway.session.WebSessions;
import dev.vatline.gateway.web.Access;
import dev.vatline.gateway.web.HttpReply;
import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.gateway.web.WebRoutes;
import java.util.function.Function;

/** Cap'n Web at {@code /rpc}: a GET opens a WebSocket, and a POST is a batch. */
public final class CapnWeb {
    /** The largest value, as Base64, and room for the message around it. */
    private static final int MESSAGE_BYTES = 24 << 20;

    private CapnWeb() {}

    public static void addRoutes(WebRoutes routes, WebSessions sessions, CallerMemory budget) {
        routes.get(
                "/rpc",
                Access.ANY_TOKEN,
                request -> new HttpReply.Upgrade(
                                MESSAGE_BYTES, new SocketTransport(request, sessions.openerIfRoom(request), budget))
                        .now());
        Function<Request, BatchTransport> batches =
                request -> new BatchTransport(request, sessions.join(request), budget.share());
        var guarded = new ResendGuard(
                sessions,
                request -> batches.apply(request).start(),
                (request, why) -> batches.apply(request).refuse(why));
        routes.sharedPost("/rpc", MESSAGE_BYTES, request -> {
            if (request.header(Request.KEY_HEADER) != null) {
                throw new Rejection(400, "BadRequest", "a batch cannot have an Idempotency-Key: use /call");
            }
            return guarded.handle(request);
        });
    }
}
