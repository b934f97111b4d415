package dev.vatline.log.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Some resident rows in order, with no deletions. It never changes, and is never empty. A checkpoint stores its bytes as
 * they are, as one row in the log's own space.
 *
 * <p>It starts with numbers of two bytes: how many rows it has, where each {@link RowPattern} is, a label for each row, and
 * where each row is. A label is part of the key's hash, and the number of the row's pattern, or {@link #WHOLE}.
 */
final class RowPage {
    static final int MOST_ROWS = 512;

    /** The most that its rows may take when they are unpacked. */
    static final int MOST_BYTES = 32 << 10;

    /** Patterns are numbered from zero, and a row with this number has none. */
    private static final int WHOLE = 15;

    private static final int PATTERN_MASK = 0xF;
    private static final int TAG_MASK = 0xFFF0;
    private static final int FIRST_PATTERN = 1;
    private static final int FIRST_LABEL = FIRST_PATTERN + WHOLE;
    private static final int OBJECT_BYTES = 64;
    private static final VarHandle NUMBER = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private static final VarHandle FOUR_LABELS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_LABEL = 0x0001_0001_0001_0001L;
    private static final long FOUR_TAG_MASKS = 0xFFF0_FFF0_FFF0_FFF0L;

    private final byte[] storedKey;
    private final byte[] bytes;
    private final int count;

    /** @param storedKey the log's own space, and then its {@link #firstKey} */
    RowPage(byte[] storedKey, byte[] bytes) {
        this.storedKey = storedKey;
        this.bytes = bytes;
        this.count = numberAt(0);
    }

    /** Room in which {@link #of} can make any page. */
    static byte[] newDraft() {
        return new byte[Character.BYTES * (FIRST_LABEL + 2 * MOST_ROWS) + MOST_BYTES + RowPattern.SLACK_BYTES];
    }

    /**
     * Makes a page of the first {@code count} of some packed rows.
     *
     * @param starts where each row is, and then where the last ends
     * @param tags each row's {@link #tagOf}
     */
    static RowPage of(byte[] packed, int[] starts, int[] tags, int count, byte[] draft) {
        @Nullable RowPattern[] patterns = new RowPattern[WHOLE + 1];
        byte[] numbers = new byte[count];
        for (int row = 0; row < count; row++) {
            numbers[row] = (byte) include(patterns, packed, starts[row]);
        }
        setNumber(draft, 0, count);
        int end = Character.BYTES * (FIRST_LABEL + 2 * count);
        for (int number = 0; number < WHOLE; number++) {
            RowPattern pattern = patterns[number];
            boolean isUsed = pattern != null && pattern.savesSpace();
            setNumber(draft, FIRST_PATTERN + number, isUsed ? end : 0);
            patterns[number] = isUsed ? pattern : null;
            end = isUsed ? Objects.requireNonNull(pattern).write(draft, end) : end;
        }
        for (int row = 0; row < count; row++) {
            RowPattern pattern = patterns[numbers[row]];
            setNumber(draft, FIRST_LABEL + row, tags[row] | (pattern == null ? WHOLE : numbers[row]));
            setNumber(draft, FIRST_LABEL + count + row, end);
            if (pattern == null) {
                System.arraycopy(packed, starts[row], draft, end, starts[row + 1] - starts[row]);
                end += starts[row + 1] - starts[row];
            } else {
                end = pattern.writeRow(packed, starts[row], draft, end);
            }
        }
        Arrays.fill(draft, end, end + RowPattern.SLACK_BYTES, (byte) 0);
        Cell first = PackedRow.read(packed, 0);
        byte[] storedKey = Arrays.copyOfRange(packed, first.keyFrom - 1, first.keyTo);
        storedKey[0] = (byte) ReplicaRows.OWN_SPACE;
        return new RowPage(storedKey, Arrays.copyOf(draft, end + RowPattern.SLACK_BYTES));
    }

    static int tagOf(Cell key) {
        return key.keyHash() & TAG_MASK;
    }

    int count() {
        return count;
    }

    /** What it takes of the heap. */
    int sizeBytes() {
        return OBJECT_BYTES + storedKey.length + bytes.length;
    }

    /** The checkpoint's row that holds it. */
    Cell stored() {
        return new Cell(storedKey, bytes, false);
    }

    /** The key of its first row, or of an earlier one that has been taken out. */
    Cell firstKey() {
        return new Cell(storedKey, 1, storedKey.length, false);
    }

    int tag(int row) {
        return numberAt(FIRST_LABEL + row) & TAG_MASK;
    }

    Cell row(int row) {
        if (patternOf(row) == WHOLE) {
            return PackedRow.read(bytes, offset(row));
        }
        byte[] packed = new byte[RowPattern.rowBytes(bytes, patternOffset(row)) + RowPattern.SLACK_BYTES];
        copy(row, packed);
        return PackedRow.read(packed, 0);
    }

    /** Writes a packed row at the start of an array, which needs {@link RowPattern#SLACK_BYTES} more. */
    void copy(int row, byte[] packed) {
        if (patternOf(row) == WHOLE) {
            System.arraycopy(bytes, offset(row), packed, 0, PackedRow.size(bytes, offset(row)));
        } else {
            RowPattern.restore(bytes, patternOffset(row), offset(row), packed, 0);
        }
    }

    @Nullable
    Cell find(Cell key) {
        for (int number = nextLike(key, 0); number < count; number = nextLike(key, number + 1)) {
            Cell row = row(number);
            if (row.compareTo(key) == 0) {
                return row;
            }
        }
        return null;
    }

    /**
     * The first row from a number on that may have a key, or else {@link #count}. One pass over the labels misses the cache
     * far less often than a binary search of the rows.
     */
    int nextLike(Cell key, int from) {
        int tag = tagOf(key);
        int number = from;
        for (; number + 4 <= count; number += 4) {
            long labels = (long) FOUR_LABELS.get(bytes, Character.BYTES * (FIRST_LABEL + number));
            long differences = (labels & FOUR_TAG_MASKS) ^ (EACH_LABEL * tag);
            // Only a difference of zero borrows from its top bit.
            if (((differences - EACH_LABEL) & ~differences & (EACH_LABEL << (Character.SIZE - 1))) != 0) {
                break;
            }
        }
        while (number < count && tag(number) != tag) {
            number++;
        }
        return number;
    }

    /** A page with the same patterns and the other rows. At least one must stay. */
    RowPage without(BitSet gone) {
        int kept = count - gone.cardinality();
        int shift = Character.BYTES * 2 * (count - kept);
        int goneBytes = gone.stream().map(row -> end(row) - offset(row)).sum();
        byte[] page = new byte[bytes.length - shift - goneBytes];
        setNumber(page, 0, kept);
        for (int index = FIRST_PATTERN; index < FIRST_LABEL; index++) {
            setNumber(page, index, Math.max(0, numberAt(index) - shift));
        }
        int patternsAt = Character.BYTES * (FIRST_LABEL + 2 * count);
        System.arraycopy(bytes, patternsAt, page, patternsAt - shift, offset(0) - patternsAt);
        int at = offset(0) - shift;
        int number = 0;
        for (int from = gone.nextClearBit(0), to; from < count; from = gone.nextClearBit(to)) {
            to = gone.nextSetBit(from) < 0 ? count : gone.nextSetBit(from);
            for (int row = from; row < to; row++, number++) {
                setNumber(page, FIRST_LABEL + number, numberAt(FIRST_LABEL + row));
                setNumber(page, FIRST_LABEL + kept + number, at + offset(row) - offset(from));
            }
            System.arraycopy(bytes, offset(from), page, at, end(to - 1) - offset(from));
            at += end(to - 1) - offset(from);
        }
        return new RowPage(storedKey, page);
    }

    int rowsBefore(Cell key) {
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (row(middle).compareTo(key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the number of the pattern that has taken a row in. It adds one if it must and can. */
    private static int include(@Nullable RowPattern[] patterns, byte[] packed, int at) {
        for (int number = 0; number < WHOLE; number++) {
            RowPattern pattern = patterns[number];
            if (pattern == null) {
                pattern = new RowPattern(packed, at);
                patterns[number] = pattern;
            }
            if (pattern.include(packed, at)) {
                return number;
            }
        }
        return WHOLE;
    }

    private int patternOf(int row) {
        return numberAt(FIRST_LABEL + row) & PATTERN_MASK;
    }

    private int patternOffset(int row) {
        return numberAt(FIRST_PATTERN + patternOf(row));
    }

    private int offset(int row) {
        return numberAt(FIRST_LABEL + count + row);
    }

    private int end(int row) {
        return row + 1 < count ? offset(row + 1) : bytes.length - RowPattern.SLACK_BYTES;
    }

    private int numberAt(int index) {
        return (char) NUMBER.get(bytes, Character.BYTES * index);
    }

    private static void setNumber(byte[] page, int index, int number) {
        NUMBER.set(page, Character.BYTES * index, (char) number);
    }
}
