package dev.vatline.log.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For each space, a range of keys that a scan found empty. A queue that is always scanned from its start would
 * otherwise step again over every row that it has deleted since the last compaction.
 */
final class EmptyRanges {
    private record Gap(byte[] from, byte[] to) {
        boolean contains(Cell key) {
            return PackedRow.compare(to, 0, to.length, key) > 0 && PackedRow.compare(from, 0, from.length, key) <= 0;
        }
    }

    private final @Nullable Gap[] gaps = new Gap[256];

    /** The lowest key from {@code from} on that could have a row. */
    byte[] skip(byte[] from) {
        Gap gap = gaps[from[0] & 0xFF];
        return gap != null && gap.contains(new Cell(from)) ? gap.to : from;
    }

    /** Notes that there is no row with {@code from <= key < to}. */
    void found(byte[] from, byte[] to) {
        gaps[from[0] & 0xFF] = new Gap(from, to);
    }

    void written(Cell row) {
        Gap gap = gaps[row.space()];
        if (gap != null && gap.contains(row)) {
            found(gap.from, row.detachedKey());
        }
    }

    void clear() {
        Arrays.fill(gaps, null);
    }
}
