package dev.vatline.gateway.call;

import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.runtime.host.KeyedCalls;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Idempotency keys as HTTP has them: in a POST's header, and in the address at which its outcome can be read. */
final class RequestKeys {
    static final String OUTCOMES = "/call/";

    private static final Pattern RESPOND_ASYNC = Pattern.compile("(?i)(^|,)\\s*+respond-async\\s*+($|[,;])");

    private RequestKeys() {}

    /** The standard has it in quotes, and most tools send it bare. */
    static @Nullable String inHeader(Request request) {
        List<String> headers = request.head().headers().getAll(Request.KEY_HEADER);
        if (headers.size() > 1) {
            throw new Rejection(400, "BadRequest", "a request may have only one Idempotency-Key");
        }
        return headers.isEmpty() ? null : checked(headers.getFirst().replaceFirst("^\"(.*)\"$", "$1"));
    }

    /** A header has one character for each byte, so the path is read in the same way. */
    static String inPath(Request request) {
        return checked(new QueryStringDecoder(request.target().rawPath(), StandardCharsets.ISO_8859_1)
                .path()
                .substring(OUTCOMES.length()));
    }

    static boolean prefersNotToWait(Request request) {
        return request.head().headers().getAll("prefer").stream().anyMatch(RESPOND_ASYNC.asPredicate());
    }

    /** Relative to the POST's address, so that it also holds behind a proxy. */
    static String locationOf(String key) {
        return OUTCOMES.substring(1)
                + URLEncoder.encode(key, StandardCharsets.ISO_8859_1).replace("+", "%20");
    }

    private static String checked(String key) {
        if (key.isEmpty() || key.length() > KeyedCalls.KEY_CHARS) {
            throw new Rejection(
                    400, "BadRequest", "an Idempotency-Key must have 1 to " + KeyedCalls.KEY_CHARS + " characters");
        }
        return key;
    }
}
