package dev.vatline.kernel.store;

/**
 * Counts the rows that have left a table's cache, by a hash of their keys. If a key's count is zero and it is not in the
 * cache, it has no row, and the store need not be asked.
 */
final class EvictedKeys {
    private static final int COUNTS_PER_CACHED_ROW = 32;
    private static final int MOST_COUNTS = 1 << 20;

    /** A count that has come this far never changes again. */
    private static final byte FULL = Byte.MAX_VALUE;

    private final byte[] counts;

    EvictedKeys(int cachedRows) {
        counts = new byte[Math.clamp(Long.highestOneBit(cachedRows) * COUNTS_PER_CACHED_ROW, 1, MOST_COUNTS)];
    }

    void add(long major, long minor) {
        change(indexOf(major, minor), 1);
    }

    /** The key must have been added. */
    void remove(long major, long minor) {
        change(indexOf(major, minor), -1);
    }

    boolean mayContain(long major, long minor) {
        return counts[indexOf(major, minor)] != 0;
    }

    private void change(int index, int step) {
        if (counts[index] != FULL) {
            counts[index] = (byte) (counts[index] + step);
        }
    }

    private int indexOf(long major, long minor) {
        return Slots.hash(major, minor) & (counts.length - 1);
    }
}
