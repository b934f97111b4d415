package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Hashes;
import dev.vatline.wire.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The small rows of objects that were read or written last. It holds nothing that the store does not. A key's hash chooses a <em>set</em>, which is
 * a short stretch of one array. So finding a row waits for memory once, and the collector has nothing to copy.
 */
final class RecentRows {
    private static final int SET_BYTES = 256;
    private static final int FIRST_BYTES = 64 << 10;
    private static final int USUAL_ROW_BYTES = 128;

    /** A row is the lengths of its key and its stored value, and then both. */
    private static final int HEADER_BYTES = 2;

    /** The array doubles once one part in this many has been pushed out of it. */
    private static final int GROWTH_SHARE = 64;

    private static final int ABSENT = -1;

    private final int mostBytes;

    /** In each set the row that was added last is first, and a zero follows the last. */
    private byte[] sets;

    private int droppedBytes;

    /** Keeps the compiler from dropping the reads that only prefetch. */
    @SuppressWarnings("UnusedVariable")
    private int touched;

    RecentRows(int capacity) {
        mostBytes = Integer.highestOneBit(capacity) * USUAL_ROW_BYTES;
        sets = new byte[Math.clamp(mostBytes, SET_BYTES, FIRST_BYTES)];
    }

    @Nullable
    Value get(byte[] key) {
        int row = find(setOf(key), key);
        return row == ABSENT
                ? null
                : Value.read(new Decoder(sets, row + HEADER_BYTES + key.length, sets[row + 1] & 0xFF));
    }

    boolean has(byte[] key) {
        return find(setOf(key), key) != ABSENT;
    }

    /** Notes the stored value of a row that it does not have. */
    void add(byte[] key, byte[] value) {
        int rowBytes = HEADER_BYTES + key.length + value.length;
        if (rowBytes >= SET_BYTES) {
            return;
        }
        if (sets.length < mostBytes && droppedBytes > sets.length / GROWTH_SHARE) {
            grow();
        }
        int set = setOf(key);
        int end = set;
        while (sets[end] != 0 && after(end) + rowBytes < set + SET_BYTES) {
            end = after(end);
        }
        droppedBytes += sets[end] == 0 ? 0 : after(end) - end;
        System.arraycopy(sets, set, sets, set + rowBytes, end - set);
        sets[end + rowBytes] = 0;
        write(set, key, value);
    }

    /** As {@link #add}, but once the array cannot grow, it pushes out no other row and is the next to go.
     * Many rows are written, and then not read for long. */
    void offer(byte[] key, byte[] value) {
        if (sets.length < mostBytes) {
            add(key, value);
            return;
        }
        int set = setOf(key);
        int end = set;
        while (sets[end] != 0) {
            end = after(end);
        }
        if (end + HEADER_BYTES + key.length + value.length < set + SET_BYTES) {
            write(end, key, value);
            sets[after(end)] = 0;
        }
    }

    /** Returns whether it had the row. */
    boolean remove(byte[] key) {
        int set = setOf(key);
        int row = find(set, key);
        if (row != ABSENT) {
            System.arraycopy(sets, after(row), sets, row, set + SET_BYTES - after(row));
        }
        return row != ABSENT;
    }

    private void write(int row, byte[] key, byte[] value) {
        sets[row] = (byte) key.length;
        sets[row + 1] = (byte) value.length;
        System.arraycopy(key, 0, sets, row + HEADER_BYTES, key.length);
        System.arraycopy(value, 0, sets, row + HEADER_BYTES + key.length, value.length);
    }

    private void grow() {
        byte[] old = sets;
        sets = new byte[2 * old.length];
        droppedBytes = 0;
        for (int set = 0; set < old.length; set += SET_BYTES) {
            for (int row = set; old[row] != 0; ) {
                int keyEnd = row + HEADER_BYTES + (old[row] & 0xFF);
                int end = keyEnd + (old[row + 1] & 0xFF);
                add(Arrays.copyOfRange(old, row + HEADER_BYTES, keyEnd), Arrays.copyOfRange(old, keyEnd, end));
                row = end;
            }
        }
    }

    private int find(int set, byte[] key) {
        // Each row says where the next is, so the search alone would wait for the set's cache lines one at a time.
        touched = sets[set + SET_BYTES / 4] + sets[set + SET_BYTES / 2] + sets[set + SET_BYTES / 4 * 3];
        for (int row = set; sets[row] != 0; row = after(row)) {
            int keyEnd = row + HEADER_BYTES + (sets[row] & 0xFF);
            if (sets[keyEnd - 1] == key[key.length - 1]
                    && Arrays.equals(sets, row + HEADER_BYTES, keyEnd, key, 0, key.length)) {
                return row;
            }
        }
        return ABSENT;
    }

    private int after(int row) {
        return row + HEADER_BYTES + (sets[row] & 0xFF) + (sets[row + 1] & 0xFF);
    }

    private int setOf(byte[] key) {
        return Hashes.of(key, 0, key.length) & (sets.length - SET_BYTES);
    }
}
