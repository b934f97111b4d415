package dev.vatline.runtime.program;

import java.math.BigInteger;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Works out from a JDK call's operands what it will cost, and aborts the turn before a call that it cannot afford.
 * {@link Precaution} says which of these comes before which call.
 */
public final class Forecast {
    /** A builder that doubles as it grows, and the string that is copied from it. */
    private static final int BYTES_PER_PRINTED_CHARACTER = 4;

    /** Shorter texts are left to the check that follows the call. */
    private static final int SHORT_TEXT_CHARACTERS = 1024;

    /** Characters are compared many at a time. */
    private static final int CHARACTERS_PER_COMPARISON = 16;

    private static final int MAX_MODULAR_BITS = 4096;
    private static final int MAX_PRIME_SEARCH_BITS = 1024;
    private static final float MIN_LOAD_FACTOR = 0.1f;

    /** A format specifier's width and precision. */
    private static final Pattern SPECIFIER = Pattern.compile("%(?:%|(?:\\d++\\$)?[-#+ 0,(<]*+(\\d*+)\\.?(\\d*+))");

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
        for (Matcher specifier = SPECIFIER.matcher(text); specifier.find(); specifiers++) {
            padding += number(specifier.group(1)) + number(specifier.group(2));
        }
        boolean canRepeat = text.contains("$") || text.contains("<");
        reserveText(padding + Extent.of(arguments) * (canRepeat ? specifiers : 1));
    }

    /** A value will be hashed or compared. */
    public static void compare(@Nullable Object value) {
        if (!(value instanceof String || value instanceof Number)) {
            Meter.current().reserveComparisons(Extent.of(value) / CHARACTERS_PER_COMPARISON);
        }
    }

    public static void add(@Nullable Object collection, @Nullable Object added) {
        if (collection instanceof Set) {
            compare(added);
        }
    }

    /** Each of {@code sought} will be looked for in {@code searched}. */
    public static void search(@Nullable Object searched, @Nullable Object sought) {
        if (searched instanceof CharSequence text && sought instanceof CharSequence part) {
            double places = text.length() - part.length() + 1.0;
            Meter.current().reserveComparisons(places * part.length() / CHARACTERS_PER_COMPARISON);
        } else if (searched instanceof Collection<?> all && sought instanceof Collection<?> some) {
            Meter.current().reserveComparisons((all instanceof Set ? 1.0 : all.size()) * some.size());
            compare(some);
        }
    }

    /** A set that is the larger of the two is the one that is searched. */
    public static void removeAll(@Nullable Object from, @Nullable Object removed) {
        if (from instanceof Set<?> set && removed instanceof Collection<?> items && set.size() > items.size()) {
            search(from, removed);
        } else {
            search(removed, from);
        }
    }

    public static void disjoint(@Nullable Object first, @Nullable Object second) {
        if (first instanceof Set) {
            search(first, second);
        } else {
            search(second, first);
        }
    }

    /** Reading a number takes time in the square of its length. */
    public static void parse(@Nullable Object digits) {
        if (digits instanceof String text) {
            Meter.current().reserveDigits(text.length());
        } else if (digits instanceof char[] characters) {
            Meter.current().reserveDigits(characters.length);
        }
    }

    /** A modular power takes time in the cube of its length. */
    public static void modular(@Nullable Object number) {
        if (number instanceof BigInteger whole && whole.bitLength() > MAX_MODULAR_BITS) {
            throw Meter.current().abort("it asked for a modular power of more than " + MAX_MODULAR_BITS + " bits");
        }
    }

    public static void findPrime(@Nullable Object start) {
        findPrime(start instanceof BigInteger whole ? whole.bitLength() : 0);
    }

    public static void findPrime(int bits) {
        if (bits > MAX_PRIME_SEARCH_BITS) {
            throw Meter.current().abort("it asked for a prime of more than " + MAX_PRIME_SEARCH_BITS + " bits");
        }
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

    /** The JDK allocates a range before it looks at where the range starts. */
    public static void copyRange(int from, int to) {
        Meter.current().reserve((double) to - from, Long.BYTES);
    }

    /** For each capital sigma or dotted I, the JDK can go over the whole text again. */
    public static void lowerCase(@Nullable Object value) {
        if (value instanceof String text && text.length() > SHORT_TEXT_CHARACTERS) {
            double special = (double) text.chars()
                    .filter(letter -> letter == 'Σ' || letter == 'İ')
                    .count();
            Meter.current().reserveComparisons(special * text.length() / CHARACTERS_PER_COMPARISON);
        }
    }

    private static void reserveText(double characters) {
        if (characters > SHORT_TEXT_CHARACTERS) {
            Meter.current().reserve(characters, BYTES_PER_PRINTED_CHARACTER);
        }
    }

    private static double number(@Nullable String digits) {
        return digits == null || digits.isEmpty() ? 0 : Double.parseDouble(digits);
    }
}
