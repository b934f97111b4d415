package dev.vatline.gateway.web;

import dev.vatline.node.access.Token;
import dev.vatline.platform.netty.NettyLoop;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One whole HTTP request.
 *
 * @param bearer null on a route that is open to anyone
 * @param socket closes if the caller goes away
 * @param answered completes on the loop, once the answer has left or never will
 */
public record Request(
        HttpRequest head,
        QueryStringDecoder target,
        Body body,
        @Nullable Bearer bearer,
        NettyLoop loop,
        Channel socket,
        CompletionStage<?> answered) {
    public static final String KEY_HEADER = "idempotency-key";
    public static final String TICKET_PARAMETER = "ticket";

    /** Where keyed calls come in batches, with their keys in the body. */
    public static final String BATCH_PATH = "/calls";

    private static final Pattern RESPOND_ASYNC = Pattern.compile("(?i)(^|,)\\s*+respond-async\\s*+($|[,;])");

    /** A secret that the node accepted, and the token that it belongs to. */
    public record Bearer(Token token, String secret) {
        @Override
        public String toString() {
            return token.name();
        }
    }

    public String path() {
        return target.path();
    }

    public @Nullable String parameter(String name) {
        List<String> values = target.parameters().get(name);
        return values == null ? null : values.getFirst();
    }

    public @Nullable String header(String name) {
        return head.headers().get(name);
    }

    public boolean prefersNotToWait() {
        return head.headers().getAll("prefer").stream().anyMatch(RESPOND_ASYNC.asPredicate());
    }

    public Inflow.Meter meter() {
        return socket.pipeline().get(Inflow.Meter.class);
    }

    /** Only on a route that needs a token. */
    public Bearer caller() {
        return Objects.requireNonNull(bearer, "this route is open to anyone");
    }
}
