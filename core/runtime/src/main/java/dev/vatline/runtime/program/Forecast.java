package dev.vatline.runtime.program;

import java.io.BufferedReader;
import java.util.HexFormat;
import java.util.regex.MatchResult;
import org.jspecify.annotations.Nullable;

/**
 * Works out from a JDK call's operands what it will cost, and aborts the turn before a call that it cannot afford. That
 * is needed where the {@link Watchdog} would be too late: for much memory at once, and for one search of a text.
 * {@link Precaution} says which of these comes before which call.
 */
public final class Forecast {
    /** A builder that doubles as it grows, and the string that is copied from it. */
    private static final int BYTES_PER_PRINTED_CHARACTER = 4;

    /** Shorter texts are left to the check that follows the call. */
    private static final int SHORT_TEXT_CHARACTERS = 1024;

    /** Characters are compared many at a time. */
    private static final int CHARACTERS_PER_COMPARISON = 16;

    private static final long MAX_COMPARISONS = 500_000_000;
    private static final float MIN_LOAD_FACTOR = 0.1f;

    /** What can stand between a format's percent sign and its conversion, apart from digits. */
    private static final String FORMAT_FLAGS = "-#+ ,(<$.";

    private Forecast() {}

    /** A value will be turned into text. */
    public static void print(@Nullable Object value) {
        reserveText(Extent.of(value));
    }

    public static void printArray(@Nullable Object array) {
        reserveText(new Extent(Meter.current(), true).visit(array));
    }

    /** The characters that a value adds to a concatenation. */
    public static double length(@Nullable Object value) {
        return Extent.of(value);
    }

    public static void format(@Nullable Object format, @Nullable Object arguments) {
        if (!(format instanceof String text)) {
            return;
        }
        double padding = 0;
        int specifiers = 0;
        for (int at = text.indexOf('%'); at >= 0; at = text.indexOf('%', at + 1)) {
            specifiers++;
            for (double number = 0; ++at < text.length(); ) {
                char next = text.charAt(at);
                if (next >= '0' && next <= '9') {
                    number = 10 * number + (next - '0');
                    continue;
                }
                padding += number;
                number = 0;
                if (FORMAT_FLAGS.indexOf(next) < 0) {
                    break;
                }
            }
        }
        boolean canRepeat = text.contains("$") || text.contains("<");
        reserveText(padding + Extent.of(arguments) * (canRepeat ? specifiers : 1));
    }

    /** The JVM searches a text with code of its own, which nothing can interrupt. */
    public static void search(@Nullable Object searched, @Nullable Object sought) {
        if (searched instanceof CharSequence text && sought instanceof CharSequence part) {
            double places = text.length() - part.length() + 1.0;
            if (places * part.length() / CHARACTERS_PER_COMPARISON > MAX_COMPARISONS) {
                throw Meter.current()
                        .abort("one search could have needed more than " + MAX_COMPARISONS + " comparisons");
            }
        }
    }

    /** Each dollar sign in a replacement can stand for any group of the match. */
    public static void expand(@Nullable Object found, @Nullable Object replacement) {
        if (found instanceof MatchResult match && replacement instanceof String text && match.hasMatch()) {
            int longestGroup = 0;
            for (int group = 0; group <= match.groupCount(); group++) {
                longestGroup = Math.max(longestGroup, match.end(group) - match.start(group));
            }
            double characters = text.length();
            for (int at = text.indexOf('$'); at >= 0; at = text.indexOf('$', at + 1)) {
                characters += longestGroup;
            }
            reserveText(characters);
        }
    }

    /** A formatter that is built from two of the last doubles each time, and so does its description. */
    public static void compose(@Nullable Object formatter) {
        reserveText(String.valueOf(formatter).length());
    }

    public static void bit(int index) {
        Meter.current().reserve((double) index / Byte.SIZE, Byte.BYTES);
    }

    /** A table with a tiny load factor doubles for each entry. */
    public static void loadFactor(float load) {
        if (load > 0 && load < MIN_LOAD_FACTOR) {
            throw Meter.current().abort("it asked for a load factor below " + MIN_LOAD_FACTOR);
        }
    }

    public static void hex(@Nullable Object format, @Nullable Object bytes) {
        if (bytes instanceof byte[] all) {
            hex(format, 0, all.length);
        }
    }

    public static void hex(@Nullable Object format, int from, int to) {
        if (format instanceof HexFormat hex) {
            double each = 2.0
                    + hex.delimiter().length()
                    + hex.prefix().length()
                    + hex.suffix().length();
            reserveText(each * ((double) to - from));
        }
    }

    /** The JDK allocates a range before it looks at where the range starts, and lets its length overflow. */
    public static void copyRange(int from, int to) {
        Meter.current().reserve(to - from, Long.BYTES);
    }

    /** A stream over an array does not check its bounds, and {@code readAllBytes} allocates all that they claim. */
    public static void window(Object array, int offset, int length) {
        if (array instanceof byte[] bytes) {
            int claimed = Math.min(offset + length, bytes.length) - offset;
            bytes(claimed > bytes.length ? claimed : 0);
        }
    }

    /** A buffered reader allocates all that its mark allows, in a later read. */
    public static void readAhead(Object reader, int limit) {
        if (reader instanceof BufferedReader) {
            characters(limit);
        }
    }

    public static void bytes(int count) {
        Meter.current().reserve(count, Byte.BYTES);
    }

    public static void characters(int count) {
        Meter.current().reserve(count, Character.BYTES);
    }

    private static void reserveText(double characters) {
        if (characters > SHORT_TEXT_CHARACTERS) {
            Meter.current().reserve(characters, BYTES_PER_PRINTED_CHARACTER);
        }
    }
}
