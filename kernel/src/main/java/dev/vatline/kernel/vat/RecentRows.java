package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Hashes;
import dev.vatline.wire.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The small rows of objects that were read or written last. It holds nothing that the store does not. A row is one
 * array, in one of the few places that its key's hash allows, so finding it touches little memory.
 */
final class RecentRows {
    private static final int LARGEST_BYTES = 255;
    private static final int WAYS = 8;

    /** The length of a key, the key, and the stored value. Within a set, the newest is first. */
    private final byte[] @Nullable [] rows;

    private final short[] tags;

    RecentRows(int capacity) {
        rows = new byte[Math.max(WAYS, Integer.highestOneBit(capacity))][];
        tags = new short[rows.length];
    }

    @Nullable
    Value get(byte[] key) {
        int index = find(key, Hashes.of(key, 0, key.length));
        byte[] row = index < 0 ? null : rows[index];
        return row == null ? null : Value.read(new Decoder(row, 1 + key.length, row.length - 1 - key.length));
    }

    /** Notes a row's stored value, or that it has none. */
    void put(byte[] key, byte @Nullable [] value) {
        int hash = Hashes.of(key, 0, key.length);
        int found = find(key, hash);
        int first = firstOfSet(hash);
        int last = first + WAYS - 1;
        if (found >= 0) {
            move(found + 1, found, last - found);
            rows[last] = null;
        }
        if (value != null && key.length + value.length <= LARGEST_BYTES) {
            byte[] row = new byte[1 + key.length + value.length];
            row[0] = (byte) key.length;
            System.arraycopy(key, 0, row, 1, key.length);
            System.arraycopy(value, 0, row, 1 + key.length, value.length);
            move(first, first + 1, WAYS - 1);
            rows[first] = row;
            tags[first] = tag(hash);
        }
    }

    private int find(byte[] key, int hash) {
        int first = firstOfSet(hash);
        for (int index = first; index < first + WAYS; index++) {
            byte[] row = tags[index] == tag(hash) ? rows[index] : null;
            if (row != null && Arrays.equals(row, 1, 1 + (row[0] & 0xFF), key, 0, key.length)) {
                return index;
            }
        }
        return -1;
    }

    private void move(int from, int to, int length) {
        System.arraycopy(rows, from, rows, to, length);
        System.arraycopy(tags, from, tags, to, length);
    }

    private int firstOfSet(int hash) {
        return hash & (rows.length - WAYS);
    }

    private static short tag(int hash) {
        return (short) (hash >>> Short.SIZE);
    }
}
