package dev.vatline.values;

import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Writes a time with its seconds, as RFC 3339 asks. Releases up to 0.5.0 left them out on a whole minute, and the fingerprints of
 * saved keys are of that text. So a text that has gained seconds is {@linkplain CborWriter#markedText marked}, and is compared
 * without them.
 */
final class Times {
    private static final Pattern WHOLE_MINUTE = Pattern.compile("[^:]*:\\d\\d(?!:)");
    private static final Pattern ADDED_SECONDS = Pattern.compile("(:\\d\\d):00");

    private Times() {}

    /** Whether its own {@code toString} may leave the seconds out. */
    static boolean mayLackSeconds(Object value) {
        return value instanceof LocalTime
                || value instanceof LocalDateTime
                || value instanceof OffsetTime
                || value instanceof OffsetDateTime
                || value instanceof ZonedDateTime;
    }

    static void writeWithSeconds(Object time, CborWriter out) {
        String text = time.toString();
        Matcher minute = WHOLE_MINUTE.matcher(text);
        if (minute.lookingAt()) {
            out.markedText(minute.group() + ":00" + text.substring(minute.end()));
        } else {
            out.text(text);
        }
    }

    static String withoutSeconds(String marked) {
        return ADDED_SECONDS.matcher(marked).replaceFirst("$1");
    }

    /** A value's item as 0.5.0 writes it, without what follows it. */
    static byte[] withoutAddedSeconds(byte[] value) {
        if (value.length == 0) {
            return value;
        }
        CborReader in = new CborReader(value);
        CborWriter out = new CborWriter();
        in.next();
        in.copy(out, index -> index, _ -> in.isMarkedText(), _ -> {
            out.text(withoutSeconds(in.text()));
            return true;
        });
        return out.finish();
    }
}
