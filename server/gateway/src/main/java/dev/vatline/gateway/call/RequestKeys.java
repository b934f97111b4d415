package dev.vatline.gateway.call;

import dev.vatline.gateway.web.Rejection;
import dev.vatline.gateway.web.Request;
import dev.vatline.runtime.host.KeyedCalls;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Idempotency keys as HTTP has them: in a POST's header, and in the address at which its outcome can be read. */
final class RequestKeys {
    static final String OUTCOMES = "/call/";

    private static final Pattern QUOTED = Pattern.compile("^\"(.*)\"$");
    private static final Pattern PRINTABLE = Pattern.compile("[ -~]*");

    private RequestKeys() {}

    /** The standard has it in quotes, and most tools send it bare. */
    static @Nullable String inHeader(Request request) {
        List<String> headers = request.head().headers().getAll(Request.KEY_HEADER);
        if (headers.size() > 1) {
            throw new Rejection(400, "BadRequest", "a request may have only one Idempotency-Key");
        }
        return headers.isEmpty()
                ? null
                : checked(QUOTED.matcher(headers.getFirst()).replaceFirst("$1"));
    }

    /**
     * The keys that an address can stand for, in the order to look for them. A header has one character for each byte, and curl
     * sends the same bytes in both. JavaScript and Java send a header in Latin-1, and an address in UTF-8.
     */
    static List<String> inAddress(Request request) {
        List<String> keys = Stream.of(StandardCharsets.ISO_8859_1, StandardCharsets.UTF_8)
                .map(charset ->
                        inAddress(new QueryStringDecoder(request.target().uri(), charset)))
                .filter(key ->
                        fits(key) && StandardCharsets.ISO_8859_1.newEncoder().canEncode(key))
                .distinct()
                .toList();
        if (keys.isEmpty()) {
            throw wrongLength();
        }
        return keys;
    }

    private static String inAddress(QueryStringDecoder address) {
        String inPath = address.path().substring(OUTCOMES.length());
        return inPath.isEmpty()
                ? address.parameters().getOrDefault("key", List.of("")).getFirst()
                : inPath;
    }

    /** Whether a header with this text names the same key. If not, a batch's call that was repeated alone would run again. */
    static boolean isSameInHeader(String key) {
        return fits(key)
                && PRINTABLE.matcher(key).matches()
                && key.equals(key.strip())
                && !QUOTED.matcher(key).matches();
    }

    /** Relative to the POST's address, so that it also holds behind a proxy. A proxy may rewrite a path's dots and slashes, but not a query. */
    static String locationOf(String key) {
        return OUTCOMES.substring(1)
                + (key.matches("[\\w-]+") ? "" : "?key=")
                + URLEncoder.encode(key, StandardCharsets.ISO_8859_1).replace("+", "%20");
    }

    private static String checked(String key) {
        if (!fits(key)) {
            throw wrongLength();
        }
        return key;
    }

    private static boolean fits(String key) {
        return !key.isEmpty() && key.length() <= KeyedCalls.KEY_CHARS;
    }

    private static Rejection wrongLength() {
        return new Rejection(
                400, "BadRequest", "an Idempotency-Key must have 1 to " + KeyedCalls.KEY_CHARS + " characters");
    }
}
