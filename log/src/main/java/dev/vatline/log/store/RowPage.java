package dev.vatline.log.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Some {@linkplain PackedRow packed rows} in order, with no deletions. It never changes, and is never empty. */
final class RowPage {
    static final int MOST_BYTES = 16 << 10;

    /** Makes pages from rows that are given in order. */
    static final class Builder {
        private final List<RowPage> pages = new ArrayList<>();
        private final byte[] rows = new byte[MOST_BYTES];
        private final char[] starts = new char[MOST_BYTES / Integer.BYTES];
        private int size;
        private int count;

        void add(Cell row) {
            int rowBytes = PackedRow.sizeOf(row);
            if (size + rowBytes > MOST_BYTES) {
                endPage();
            }
            PackedRow.write(rows, size, row, row.isFresh);
            starts[count++] = (char) size;
            size += rowBytes;
        }

        /** Adds the rows of a page from one index up to another. */
        void add(RowPage page, int from, int to) {
            int shift = size - page.start(from);
            int next = from;
            for (; next < to && page.start(next + 1) + shift <= MOST_BYTES; next++) {
                starts[count++] = (char) (page.start(next) + shift);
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
                pages.add(new RowPage(Arrays.copyOf(rows, size), Arrays.copyOf(starts, count)));
                size = 0;
                count = 0;
            }
        }
    }

    private final byte[] rows;
    private final char[] starts;

    private RowPage(byte[] rows, char[] starts) {
        this.rows = rows;
        this.starts = starts;
    }

    int count() {
        return starts.length;
    }

    int sizeBytes() {
        return rows.length;
    }

    Cell row(int index) {
        return PackedRow.read(rows, starts[index]);
    }

    boolean startsAfter(Cell key) {
        return PackedRow.compare(rows, 0, key) > 0;
    }

    /** As {@link Arrays#binarySearch}, among the rows from an index on. */
    int search(Cell key, int from) {
        int low = from;
        for (int high = starts.length - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = PackedRow.compare(rows, starts[middle], key);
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

    private int start(int index) {
        return index < starts.length ? starts[index] : rows.length;
    }
}
