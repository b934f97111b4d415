package dev.vatline.log.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * What the {@linkplain PackedRow packed rows} of one length in a page have in common. Neighbouring rows differ in little
 * but the low bits of a few names and times, so each keeps only the bits that vary.
 *
 * <p>For each eight bytes of its rows, a stored pattern has the bits that are the same in all, and then a mask of those that
 * are not. A row has, for each mask, the bits under it in as few bytes as hold them. Reads and writes go eight bytes at a
 * time, so every array here needs {@link #SLACK_BYTES} after its last row.
 */
final class RowPattern {
    static final int SLACK_BYTES = Long.BYTES;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int PAIR_BYTES = 2 * Long.BYTES;

    private final int header;
    private final int rowBytes;
    private final long[] first;
    private final long[] masks;
    private final long lastWordMask;
    private int rows;

    /** One for the rows that have the same header as this one. */
    RowPattern(byte[] packed, int at) {
        header = PackedRow.header(packed, at);
        rowBytes = PackedRow.size(packed, at);
        first = new long[Math.ceilDiv(rowBytes, Long.BYTES)];
        masks = new long[first.length];
        lastWordMask = -1L >>> (Byte.SIZE * (first.length * Long.BYTES - rowBytes));
        for (int word = 0; word < first.length; word++) {
            first[word] = wordAt(packed, at + word * Long.BYTES);
        }
        first[first.length - 1] &= lastWordMask;
    }

    /** The size of each row of a stored pattern, once it is restored. */
    static int rowBytes(byte[] page, int patternAt) {
        return PackedRow.size(page, patternAt);
    }

    /** Makes a packed row again. */
    static void restore(byte[] page, int patternAt, int rowAt, byte[] packed, int packedAt) {
        int from = rowAt;
        int pair = patternAt;
        for (int to = packedAt, end = to + rowBytes(page, patternAt); to < end; to += Long.BYTES) {
            long mask = wordAt(page, pair + Long.BYTES);
            WORD.set(packed, to, wordAt(page, pair) | Long.expand(wordAt(page, from), mask));
            from += bytesUnder(mask);
            pair += PAIR_BYTES;
        }
    }

    /** Takes a row in, and returns whether it could. */
    boolean include(byte[] packed, int at) {
        if (PackedRow.header(packed, at) != header) {
            return false;
        }
        for (int word = 0; word < masks.length; word++) {
            masks[word] |= wordAt(packed, at + word * Long.BYTES) ^ first[word];
        }
        masks[masks.length - 1] &= lastWordMask;
        rows++;
        return true;
    }

    /** Whether it and its rows are smaller than those rows whole. */
    boolean savesSpace() {
        int varyingBytes = 0;
        for (long mask : masks) {
            varyingBytes += bytesUnder(mask);
        }
        return masks.length * PAIR_BYTES < rows * (rowBytes - varyingBytes);
    }

    /** Returns where it ends. */
    int write(byte[] page, int at) {
        for (int word = 0; word < masks.length; word++) {
            WORD.set(page, at + word * PAIR_BYTES, first[word] & ~masks[word]);
            WORD.set(page, at + word * PAIR_BYTES + Long.BYTES, masks[word]);
        }
        return at + masks.length * PAIR_BYTES;
    }

    /** Writes a row that it includes, and returns where that ends. */
    int writeRow(byte[] packed, int packedAt, byte[] page, int at) {
        int end = at;
        for (int word = 0; word < masks.length; word++) {
            WORD.set(page, end, Long.compress(wordAt(packed, packedAt + word * Long.BYTES), masks[word]));
            end += bytesUnder(masks[word]);
        }
        return end;
    }

    private static long wordAt(byte[] bytes, int at) {
        return (long) WORD.get(bytes, at);
    }

    private static int bytesUnder(long mask) {
        return (Long.bitCount(mask) + Byte.SIZE - 1) >>> 3;
    }
}
