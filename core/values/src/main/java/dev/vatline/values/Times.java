package dev.vatline.values;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which texts of one value are times on a whole minute, and not strings that look so. Java leaves their seconds out, and JSON must
 * have them, as RFC 3339 asks. The texts themselves stay as they are, since the fingerprints of saved keys are of their bytes.
 * A note holds from its offset to the next one's, so most values have one or none.
 */
final class Times {
    /** A note is written as a {@linkplain Dates date} for an offset that no value reaches, so release 0.5.0 never applies it. */
    static final int FIRST_OFFSET = 1 << 30;

    private static final Pattern WHOLE_MINUTE =
            Pattern.compile("(?:[-+]?\\d{4,9}-\\d\\d-\\d\\dT)?\\d\\d:\\d\\d(?=[-+Z]|\\z)");

    private final NavigableMap<Integer, Boolean> areTimesFrom = new TreeMap<>();

    static boolean lacksSeconds(String text) {
        return WHOLE_MINUTE.matcher(text).lookingAt();
    }

    int count() {
        return areTimesFrom.size();
    }

    /** Whether a text at this offset is a time, if it {@link #lacksSeconds}. */
    boolean at(int offset) {
        Map.Entry<Integer, Boolean> note = areTimesFrom.floorEntry(offset);
        return note != null && note.getValue();
    }

    /** Offsets must rise. */
    void note(int offset, String text, boolean isTime) {
        if (at(offset) != isTime && lacksSeconds(text)) {
            put(offset, isTime);
        }
    }

    void put(int offset, boolean isTime) {
        areTimesFrom.put(offset, isTime);
    }

    /** The text at this offset, as JSON has it. */
    String shown(int offset, String text) {
        if (!at(offset)) {
            return text;
        }
        Matcher minute = WHOLE_MINUTE.matcher(text);
        return minute.lookingAt() ? minute.group() + ":00" + text.substring(minute.end()) : text;
    }

    void write(CborWriter out) {
        areTimesFrom.forEach((offset, isTime) -> {
            out.number((long) FIRST_OFFSET + offset);
            out.number(isTime ? 1L : 0L);
            out.number(0L);
        });
    }
}
