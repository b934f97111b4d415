package dev.vatline.log.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * How a small row lies among others in an array, where it costs no object and the collector never visits it: a header
 * with two flags and two lengths, the key, and the value.
 */
final class PackedRow {
    private static final VarHandle HEADER = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int HEADER_BYTES = Integer.BYTES;
    private static final int DELETED = 1;
    private static final int FRESH = 2;
    private static final int KEY_SHIFT = 2;
    private static final int VALUE_SHIFT = 17;
    private static final int LENGTH_MASK = (1 << (VALUE_SHIFT - KEY_SHIFT)) - 1;

    private PackedRow() {}

    static int sizeOf(Cell cell) {
        return HEADER_BYTES + cell.keyLength() + cell.valueLength();
    }

    /** The cell must take less than 32 KiB. */
    static void write(byte[] rows, int at, Cell cell, boolean isFresh) {
        int flags = (cell.isDeletion() ? DELETED : 0) | (isFresh ? FRESH : 0);
        HEADER.set(rows, at, flags | cell.keyLength() << KEY_SHIFT | cell.valueLength() << VALUE_SHIFT);
        System.arraycopy(cell.keys, cell.keyFrom, rows, at + HEADER_BYTES, cell.keyLength());
        if (cell.values != null) {
            System.arraycopy(
                    cell.values, cell.valueFrom, rows, at + HEADER_BYTES + cell.keyLength(), cell.valueLength());
        }
    }

    static Cell read(byte[] rows, int at) {
        Cell cell = new Cell(rows, at + HEADER_BYTES, keyEnd(rows, at), isFresh(rows, at));
        if ((header(rows, at) & DELETED) == 0) {
            cell.setValue(rows, cell.keyTo, at + size(rows, at));
        }
        return cell;
    }

    static int size(byte[] rows, int at) {
        return keyEnd(rows, at) - at + (header(rows, at) >>> VALUE_SHIFT);
    }

    static boolean isFresh(byte[] rows, int at) {
        return (header(rows, at) & FRESH) != 0;
    }

    /** Compares the row's key with a cell's. */
    static int compare(byte[] rows, int at, Cell cell) {
        return compare(rows, at + HEADER_BYTES, keyEnd(rows, at), cell);
    }

    /** Compares a key with a cell's. Keys are too short to repay the library's vector loop. */
    static int compare(byte[] keys, int from, int to, Cell cell) {
        int last = Math.min(to - from, cell.keyLength()) - Long.BYTES;
        if (last < 0) {
            return Arrays.compareUnsigned(keys, from, to, cell.keys, cell.keyFrom, cell.keyTo);
        }
        for (int at = 0; ; at = Math.min(at + Long.BYTES, last)) {
            long word = wordAt(keys, from + at);
            long other = wordAt(cell.keys, cell.keyFrom + at);
            if (word != other) {
                return Long.compareUnsigned(word, other);
            } else if (at == last) {
                return to - from - cell.keyLength();
            }
        }
    }

    /** Eight bytes, as a number that sorts as they do. */
    static long wordAt(byte[] bytes, int at) {
        return (long) WORD.get(bytes, at);
    }

    static void setWord(byte[] bytes, int at, long word) {
        WORD.set(bytes, at, word);
    }

    static int header(byte[] rows, int at) {
        return (int) HEADER.get(rows, at);
    }

    private static int keyEnd(byte[] rows, int at) {
        return at + HEADER_BYTES + (header(rows, at) >>> KEY_SHIFT & LENGTH_MASK);
    }
}
