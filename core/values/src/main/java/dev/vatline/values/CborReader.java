package dev.vatline.values;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link CborWriter} wrote, a token at a time. Any fault in the bytes is a {@link ValueException}. */
final class CborReader {
    private static final int UNTIL_BREAK = -1;
    /** Making a string and hashing it costs more than a search of this many labels. */
    private static final int MOST_SEARCHED = 32;

    private static final int[] NO_LEVELS = {};
    private static final char REPLACEMENT = '\uFFFD';

    private final byte[] bytes;
    private int offset;
    private ItemKind token = ItemKind.END;

    private int start;

    /** The tag on the current list or fields, or zero. */
    private int tag;

    /** A whole number, a reference's index, a boolean, or the length of the text or bytes before the offset. */
    private long argument;

    /** The current number, unless it is whole and fits a long. */
    private @Nullable Number number;

    /** How many items the innermost list or fields have left, and the same for each level around that but the top. */
    private int remaining = 1;

    private int[] outer = NO_LEVELS;
    private int depth;

    CborReader(byte[] bytes) {
        this.bytes = bytes;
    }

    ItemKind token() {
        return token;
    }

    ItemKind next() {
        token = remaining == 0 ? leave() : item();
        return token;
    }

    /** Steps over the next item if it is this label, and returns whether it did. */
    boolean takes(LabelSet labels, int index) {
        int length = remaining == 0 || index >= labels.size() ? 0 : labels.lengthAt(index, bytes, offset);
        if (length == 0) {
            return false;
        }
        offset += length;
        count();
        return true;
    }

    /** Moves to the last token of the current item. */
    void skip() {
        if (token == ItemKind.LIST || token == ItemKind.FIELDS) {
            for (int inside = depth; depth >= inside; ) {
                next();
            }
        }
    }

    /** Where the current item starts. */
    int start() {
        return start;
    }

    /** Of the list or fields that have just started. */
    int tag() {
        return token == ItemKind.LIST || token == ItemKind.FIELDS ? tag : 0;
    }

    /** Whether what has just started is a set, or a map that is sorted or written as pairs. */
    boolean isUnordered() {
        return isCollectionTag(tag());
    }

    /** Where the next item starts. */
    int nextOffset() {
        return offset;
    }

    /** Whether what has just started says its length. Fields that do are a map's. */
    boolean isCounted() {
        return token == ItemKind.FIELDS && remaining != UNTIL_BREAK;
    }

    /** The text of one of the fields that have just started, or null if there is none. The reader does not move. */
    @Nullable
    String findText(LabelSet field) {
        CborReader value = find(field);
        return value != null && value.token() == ItemKind.TEXT ? value.text() : null;
    }

    /** The same for a whole number, or zero. */
    long findNumber(LabelSet field) {
        CborReader value = find(field);
        return value != null && value.token() == ItemKind.WHOLE && value.fitsLong() ? value.longValue() : 0;
    }

    private @Nullable CborReader find(LabelSet field) {
        CborReader ahead = ahead();
        while (!ahead.takes(field, 0)) {
            if (ahead.next() != ItemKind.TEXT || ahead.next() == ItemKind.END) {
                return null;
            }
            ahead.skip();
        }
        ahead.next();
        return ahead;
    }

    /** The names of the fields that have just started. The reader does not move. */
    Set<String> fieldNames() {
        Set<String> names = new HashSet<>();
        for (CborReader ahead = ahead(); ahead.next() == ItemKind.TEXT; ahead.skip()) {
            names.add(ahead.text());
            ahead.next();
        }
        return names;
    }

    private CborReader ahead() {
        CborReader ahead = new CborReader(bytes);
        ahead.offset = offset;
        ahead.remaining = remaining;
        ahead.depth = 1;
        ahead.outer = new int[1];
        return ahead;
    }

    /**
     * Copies the current item with its references numbered anew, and moves to its last token.
     *
     * @param isPlace whether an item, by its offset, is to be shown to {@code replaces}
     * @param replaces runs when all before that item has been copied, and returns whether it has written something instead
     */
    void copy(CborWriter out, LongUnaryOperator renumber, IntPredicate isPlace, IntPredicate replaces) {
        int copied = start;
        int inside = token == ItemKind.LIST || token == ItemKind.FIELDS ? depth : depth + 1;
        for (; ; next()) {
            if (token == ItemKind.REFERENCE) {
                out.raw(bytes, copied, start);
                out.reference(renumber.applyAsLong(argument));
                copied = offset;
            } else if (token != ItemKind.END && isPlace.test(start)) {
                out.raw(bytes, copied, start);
                copied = start;
                if (replaces.test(start)) {
                    skip();
                    copied = offset;
                }
            }
            if (depth < inside) {
                out.raw(bytes, copied, offset);
                return;
            }
        }
    }

    /** A reader at the list of {@link Dates}, if one follows the whole value. A step has one more byte after its mark. */
    @Nullable
    CborReader atDates() {
        int mark = bytes.length - 1;
        if (mark > 0 && bytes[mark] != (byte) Cbor.DATES_MARK) {
            mark--;
        }
        if (mark <= 0 || bytes[mark] != (byte) Cbor.DATES_MARK) {
            return null;
        }
        int length = lengthOfItem(bytes);
        if (length >= mark) {
            return null;
        }
        CborReader dates = new CborReader(bytes);
        dates.offset = length;
        dates.next();
        return dates;
    }

    /** Where the item after the {@link Dates} starts, or -1 if only their mark follows them, or there are none. */
    int offsetAfterDates() {
        CborReader dates = atDates();
        if (dates == null) {
            return -1;
        }
        dates.skip();
        return bytes[dates.offset] == (byte) Cbor.DATES_MARK ? -1 : dates.offset;
    }

    boolean isMap() {
        return token == ItemKind.FIELDS && isCounted();
    }

    static int lengthOfItem(byte[] bytes) {
        CborReader value = new CborReader(bytes);
        value.next();
        value.skip();
        return value.offset;
    }

    boolean fitsLong() {
        return number == null || (number instanceof BigInteger whole && whole.bitLength() < Long.SIZE);
    }

    long longValue() {
        return number == null ? argument : number.longValue();
    }

    /** A Long, BigInteger, Float, Double or BigDecimal. */
    Number number() {
        return number == null ? Long.valueOf(argument) : number;
    }

    BigInteger bigInteger() {
        return number instanceof BigInteger whole ? whole : BigInteger.valueOf(argument);
    }

    byte[] bytes() {
        return Arrays.copyOfRange(bytes, offset - (int) argument, offset);
    }

    String text() {
        String text = new String(bytes, offset - (int) argument, (int) argument, StandardCharsets.UTF_8);
        if (text.indexOf(REPLACEMENT) >= 0 && !Arrays.equals(text.getBytes(StandardCharsets.UTF_8), bytes())) {
            throw Cbor.malformed("a string is not UTF-8");
        }
        return text;
    }

    /** Which of some labels the current text is, or {@link LabelSet#UNKNOWN}. */
    int indexIn(LabelSet labels) {
        for (int i = 0; i < Math.min(labels.size(), MOST_SEARCHED); i++) {
            if (labels.lengthAt(i, bytes, start) > 0) {
                return i;
            }
        }
        return labels.indexOf(text());
    }

    private ItemKind item() {
        start = offset;
        int first = nextByte();
        if (first == Cbor.BREAK && remaining == UNTIL_BREAK) {
            return leave();
        }
        count();
        number = null;
        return switch (first & Cbor.MAJOR_BITS) {
            case Cbor.UNSIGNED, Cbor.NEGATIVE -> whole(first);
            case Cbor.BYTES -> span(first, ItemKind.BYTES);
            case Cbor.TEXT -> span(first, ItemKind.TEXT);
            case Cbor.LIST -> enter(first, ItemKind.LIST, 0);
            case Cbor.FIELDS -> enter(first, ItemKind.FIELDS, 0);
            case Cbor.TAG -> tagged(argument(first));
            default -> simple(first);
        };
    }

    private void count() {
        if (remaining != UNTIL_BREAK) {
            remaining--;
        }
    }

    private ItemKind whole(int first) {
        long magnitude = argument(first);
        boolean isNegative = (first & Cbor.MAJOR_BITS) == Cbor.NEGATIVE;
        if (magnitude < 0) {
            return big(new BigInteger(Long.toUnsignedString(magnitude)), isNegative);
        }
        argument = isNegative ? ~magnitude : magnitude;
        return ItemKind.WHOLE;
    }

    private ItemKind big(BigInteger magnitude, boolean isNegative) {
        number = Cbor.bounded(isNegative ? magnitude.not() : magnitude);
        return ItemKind.WHOLE;
    }

    private ItemKind span(int first, ItemKind kind) {
        argument = argument(first);
        if (argument < 0 || argument > bytes.length - offset) {
            throw endsTooSoon();
        }
        offset += (int) argument;
        return kind;
    }

    private ItemKind enter(int first, ItemKind kind, int itsTag) {
        tag = itsTag;
        if (depth == Cbor.MAX_DEPTH) {
            throw Cbor.tooDeep();
        }
        if (depth > outer.length) {
            outer = Arrays.copyOf(outer, 2 * depth);
        }
        if (depth > 0) {
            outer[depth - 1] = remaining;
        }
        depth++;
        remaining = UNTIL_BREAK;
        if ((first & ~Cbor.MAJOR_BITS) != Cbor.INDEFINITE) {
            long length = argument(first);
            if (length < 0 || length > Integer.MAX_VALUE / 2) {
                throw endsTooSoon();
            }
            remaining = (int) (kind == ItemKind.FIELDS ? 2 * length : length);
        }
        return kind;
    }

    private ItemKind leave() {
        if (depth == 0) {
            throw endsTooSoon();
        }
        depth--;
        remaining = depth == 0 ? 0 : outer[depth - 1];
        return ItemKind.END;
    }

    private ItemKind tagged(long tag) {
        int first = nextByte();
        if (tag == Cbor.REFERENCE_TAG && (first & Cbor.MAJOR_BITS) == Cbor.UNSIGNED) {
            argument = argument(first);
            return ItemKind.REFERENCE;
        } else if (tag == Cbor.SETTLED_NULL_TAG && first == Cbor.NULL) {
            return ItemKind.SETTLED_NULL;
        } else if (tag == Cbor.DECIMAL_TAG && first == (Cbor.LIST | 2)) {
            BigInteger exponent = partOfDecimal();
            // Any scale that is cut short here is beyond the limit.
            int scale = exponent.bitLength() < Short.SIZE ? -exponent.intValue() : Integer.MAX_VALUE;
            number = Cbor.bounded(new BigDecimal(partOfDecimal(), scale));
            return ItemKind.FRACTION;
        } else if (isCollectionTag(tag) && (first & Cbor.MAJOR_BITS) == Cbor.LIST) {
            return enter(first, ItemKind.LIST, (int) tag);
        } else if ((isCollectionTag(tag) || isFormTag(tag)) && (first & Cbor.MAJOR_BITS) == Cbor.FIELDS) {
            return enter(first, ItemKind.FIELDS, (int) tag);
        }
        return big(tag, first);
    }

    private static boolean isCollectionTag(long tag) {
        return tag == Cbor.UNORDERED_TAG || tag == Cbor.SORTED_TAG || tag == Cbor.BY_ENUM_TAG;
    }

    private static boolean isFormTag(long tag) {
        return tag > Cbor.FORM_TAG && tag <= Cbor.FORM_TAG + Cbor.MAX_FORM;
    }

    private ItemKind big(long tag, int first) {
        if ((tag != Cbor.BIG_UNSIGNED_TAG && tag != Cbor.BIG_NEGATIVE_TAG) || (first & Cbor.MAJOR_BITS) != Cbor.BYTES) {
            throw Cbor.malformed("tag " + tag + " is unknown, or on the wrong kind of item");
        }
        span(first, ItemKind.BYTES);
        return big(new BigInteger(1, bytes()), tag == Cbor.BIG_NEGATIVE_TAG);
    }

    private BigInteger partOfDecimal() {
        int first = nextByte();
        number = null;
        switch (first & Cbor.MAJOR_BITS) {
            case Cbor.UNSIGNED, Cbor.NEGATIVE -> whole(first);
            case Cbor.TAG -> big(argument(first), nextByte());
            default -> throw Cbor.malformed("a decimal is not two whole numbers");
        }
        return bigInteger();
    }

    private ItemKind simple(int first) {
        return switch (first) {
            case Cbor.NULL -> ItemKind.NULL;
            case Cbor.FALSE, Cbor.TRUE -> {
                argument = first == Cbor.TRUE ? 1 : 0;
                yield ItemKind.BOOLEAN;
            }
            case Cbor.FLOAT -> {
                number = Float.intBitsToFloat((int) argument(first));
                yield ItemKind.FRACTION;
            }
            case Cbor.DOUBLE -> {
                number = Double.longBitsToDouble(argument(first));
                yield ItemKind.FRACTION;
            }
            default -> throw unknown(first);
        };
    }

    /** What an item's head says, as an unsigned number. */
    private long argument(int first) {
        int small = first & ~Cbor.MAJOR_BITS;
        if (small < Cbor.ONE_BYTE) {
            return small;
        } else if (small > Cbor.ONE_BYTE + 3) {
            throw unknown(first);
        }
        long value = 0;
        for (int length = 1 << (small - Cbor.ONE_BYTE); length > 0; length--) {
            value = value << Byte.SIZE | nextByte();
        }
        return value;
    }

    private int nextByte() {
        if (offset == bytes.length) {
            throw endsTooSoon();
        }
        return bytes[offset++] & 0xFF;
    }

    private static ValueException unknown(int first) {
        return Cbor.malformed("no item starts with the byte " + first);
    }

    private static ValueException endsTooSoon() {
        return Cbor.malformed("the value ends too soon");
    }
}
