package dev.vatline.log.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some {@linkplain PackedRow packed rows} in order, with no deletions. It never changes, and is never empty. */
final class RowPage {
    private static final int MOST_BYTES = 8 << 10;
    private static final int OFFSET_MASK = MOST_BYTES - 1;

    /** Makes pages from rows that are given in order. */
    static final class Builder {
        private final List<RowPage> pages = new ArrayList<>();
        private final byte[] rows = new byte[MOST_BYTES];
        private final int[] index = new int[MOST_BYTES / Integer.BYTES];
        private int size;
        private int count;

        void add(Cell row) {
            int rowBytes = PackedRow.sizeOf(row);
            if (size + rowBytes > MOST_BYTES) {
                endPage();
            }
            PackedRow.write(rows, size, row, row.isFresh);
            index[count++] = tagOf(row) | size;
            size += rowBytes;
        }

        /** Adds the rows of a page from one number up to another. */
        void add(RowPage page, int from, int to) {
            int shift = size - page.start(from);
            int next = from;
            for (; next < to && page.start(next + 1) + shift <= MOST_BYTES; next++) {
                index[count++] = page.index[next] + shift;
            }
            System.arraycopy(page.rows, page.start(from), rows, size, page.start(next) - page.start(from));
            size = page.start(next) + shift;
            if (next < to) {
                endPage();
                add(page, next, to);
            }
        }

        /** Shares a whole page, unless it can fill up the one before. */
        void add(RowPage page) {
            if (size > 0 && size + page.sizeBytes() <= MOST_BYTES) {
                add(page, 0, page.count());
            } else {
                endPage();
                pages.add(page);
            }
        }

        RowPage[] finish() {
            endPage();
            return pages.toArray(RowPage[]::new);
        }

        private void endPage() {
            if (count > 0) {
                pages.add(new RowPage(Arrays.copyOf(rows, size), Arrays.copyOf(index, count)));
                size = 0;
                count = 0;
            }
        }
    }

    private final byte[] rows;

    /** For each row, the high bits of its key's hash, and below them its offset. */
    private final int[] index;

    private RowPage(byte[] rows, int[] index) {
        this.rows = rows;
        this.index = index;
    }

    int count() {
        return index.length;
    }

    int sizeBytes() {
        return rows.length;
    }

    Cell row(int number) {
        return PackedRow.read(rows, start(number));
    }

    /** One pass over the index waits for memory far less often than a binary search of the rows. */
    @Nullable
    Cell find(Cell key) {
        int tag = tagOf(key);
        for (int entry : index) {
            if ((entry & ~OFFSET_MASK) == tag && PackedRow.compare(rows, entry & OFFSET_MASK, key) == 0) {
                return PackedRow.read(rows, entry & OFFSET_MASK);
            }
        }
        return null;
    }

    boolean startsAfter(Cell key) {
        return PackedRow.compare(rows, 0, key) > 0;
    }

    /** As {@link Arrays#binarySearch}, among the rows from a number on. */
    int search(Cell key, int from) {
        int low = from;
        for (int high = index.length - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = PackedRow.compare(rows, start(middle), key);
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return ~low;
    }

    private int start(int number) {
        return number < index.length ? index[number] & OFFSET_MASK : rows.length;
    }

    private static int tagOf(Cell key) {
        return key.keyHash() & ~OFFSET_MASK;
    }
}
