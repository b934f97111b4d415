package dev.vatline.node.telemetry;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The 16 bytes that name a trace. */
public record TraceId(long high, long low) {
    /** Returns null unless the text is 32 hex digits. */
    public static @Nullable TraceId parse(String text) {
        return text.matches("\\p{XDigit}{32}")
                ? new TraceId(HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32))
                : null;
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}
