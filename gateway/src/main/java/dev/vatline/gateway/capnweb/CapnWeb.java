package dev.vatline.gateway.capnweb;

import dev.vatline.gateway.session.Budget;
import dev.vatline.gateway.session.ResendGuard;
import dev.vatline.gateway.session.Sessions;
import dev.vatline.gateway.web.Access;
import dev.vatline.gateway.web.Reply;
import dev.vatline.gateway.web.Request;
import dev.vatline.gateway.web.Routes;
import java.util.function.Function;

/** Cap'n Web at {@code /rpc}: a GET opens a WebSocket, and a POST is a batch. */
public final class CapnWeb {
    /** The largest value, as Base64, and room for the message around it. */
    private static final int MESSAGE_BYTES = 24 << 20;

    private CapnWeb() {}

    public static void addRoutes(Routes routes, Sessions sessions, Budget budget) {
        routes.get(
                "/rpc",
                Access.ANY_TOKEN,
                request -> new Reply.Upgrade(
                                MESSAGE_BYTES, new SocketTransport(request, sessions.opener(request), budget))
                        .now());
        Function<Request, BatchTransport> batches =
                request -> new BatchTransport(request, sessions.join(request), budget.share());
        routes.sharedPost(
                "/rpc",
                MESSAGE_BYTES,
                new ResendGuard(
                        sessions,
                        request -> batches.apply(request).start(),
                        (request, why) -> batches.apply(request).refuse(why)));
    }
}
