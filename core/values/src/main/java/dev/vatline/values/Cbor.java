package dev.vatline.values;

import dev.vatline.base.Limits;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * The codes and limits of the values' encoding, which is CBOR (RFC 8949) without its chunked strings and half floats.
 * The fields of a record run until a break, and those of a map are counted. So a reader can tell a record that some
 * version of a class wrote from one that was spelt out in JSON.
 */
final class Cbor {
    /** The part of an item's first byte that is one of the major types below. */
    static final int MAJOR_BITS = 0xE0;

    static final int UNSIGNED = 0x00;
    static final int NEGATIVE = 0x20;
    static final int BYTES = 0x40;
    static final int TEXT = 0x60;
    static final int LIST = 0x80;
    static final int FIELDS = 0xA0;
    static final int TAG = 0xC0;

    /** In the rest of that byte, this and the next three say that 1, 2, 4 or 8 bytes follow. */
    static final int ONE_BYTE = 24;

    static final int INDEFINITE = 31;

    static final int FALSE = 0xF4;
    static final int TRUE = 0xF5;
    static final int NULL = 0xF6;

    /** Ends the list of {@link Dates}, which may follow a value. */
    static final int DATES_MARK = 0xF7;

    static final int FLOAT = 0xFA;
    static final int DOUBLE = 0xFB;
    static final int BREAK = 0xFF;

    static final int BIG_UNSIGNED_TAG = 2;
    static final int BIG_NEGATIVE_TAG = 3;
    static final int DECIMAL_TAG = 4;

    /** On an index into the value's references. */
    static final int REFERENCE_TAG = 39;

    /** On a null that is a promise's value, where a bare null would be no promise at all. */
    static final int SETTLED_NULL_TAG = 40_001;

    /** On a set, and on a map that is written as pairs. */
    static final int UNORDERED_TAG = 258;

    /** On a set or a map that sorts itself. */
    static final int SORTED_TAG = 40_002;

    /** On an {@code EnumSet} or an {@code EnumMap}. */
    static final int BY_ENUM_TAG = 40_003;

    /** This plus the form is on the fields of a record or an object that has migrations. */
    static final int FORM_TAG = 41_000;

    static final int MAX_FORM = 1000;

    /** The first field of a record or enum constant that belongs to a sealed interface. */
    static final String TYPE_FIELD = "@type";

    static final String CONSTANT_FIELD = "@constant";

    static final int MAX_DEPTH = 100;

    /** One byte can be read as an object of fifty, so a limit on bytes alone would not bound memory. */
    static final int MAX_ITEMS = 1_000_000;

    /** Arithmetic on a number with a larger scale or more digits could take a kernel's thread for minutes. */
    static final int MAX_NUMBER_BITS = 4096;

    private static final int MAX_SCALE = 10_000;

    private Cbor() {}

    static BigDecimal bounded(BigDecimal number) {
        if (Math.abs((long) number.scale()) > MAX_SCALE) {
            throw new ValueException(ValueException.Kind.TOO_LARGE, "a decimal's scale is beyond " + MAX_SCALE);
        }
        bounded(number.unscaledValue());
        return number;
    }

    static BigInteger bounded(BigInteger number) {
        if (number.bitLength() > MAX_NUMBER_BITS) {
            throw new ValueException(
                    ValueException.Kind.TOO_LARGE, "a number has more than " + MAX_NUMBER_BITS + " bits");
        }
        return number;
    }

    static ValueException malformed(String problem) {
        return new ValueException(ValueException.Kind.MALFORMED, problem);
    }

    static ValueException tooLarge() {
        return new ValueException(
                ValueException.Kind.TOO_LARGE, "a value is larger than " + (Limits.VALUE_BYTES >> 20) + " MiB");
    }

    static ValueException tooManyItems() {
        return new ValueException(
                ValueException.Kind.TOO_LARGE,
                "a value has more than " + MAX_ITEMS + " items: use a table, or several messages");
    }

    static ValueException tooDeep() {
        return new ValueException(
                ValueException.Kind.TOO_DEEP, "a value is nested more than " + MAX_DEPTH + " deep, or contains itself");
    }
}
