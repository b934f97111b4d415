package dev.vatline.client;

import dev.vatline.wire.Trace;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the W3C {@code traceparent} header. */
final class TraceParent {
    private static final Pattern FORM =
            Pattern.compile("00-(\\p{XDigit}{16})(\\p{XDigit}{16})-(\\p{XDigit}{16})-(\\p{XDigit}{2})");

    private TraceParent() {}

    static Trace parse(String header) {
        Matcher parts = FORM.matcher(header.strip());
        if (!parts.matches()) {
            throw new IllegalArgumentException("a traceparent is 00-, then 32, 16 and 2 hex digits joined by hyphens");
        }
        return new Trace(
                HexFormat.fromHexDigitsToLong(parts.group(1)),
                HexFormat.fromHexDigitsToLong(parts.group(2)),
                HexFormat.fromHexDigitsToLong(parts.group(3)),
                HexFormat.fromHexDigits(parts.group(4)));
    }
}
