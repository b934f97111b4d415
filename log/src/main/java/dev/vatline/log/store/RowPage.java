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
        private final SlabPool pool;
        private final long expectedBytes;
        private final List<RowPage> pages = new ArrayList<>();
        private final byte[] rows = new byte[MOST_BYTES];
        private final int[] index = new int[MOST_BYTES / Integer.BYTES];
        private byte[] slab = {};
        private int slabUsed;
        private int size;
        private int count;

        /** @param expectedBytes a guess at the size of all the rows */
        Builder(SlabPool pool, long expectedBytes) {
            this.pool = pool;
            this.expectedBytes = expectedBytes;
        }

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
            int shift = size - page.offset(from);
            int next = from;
            for (; next < to && page.offset(next + 1) + shift <= MOST_BYTES; next++) {
                index[count++] = page.index[next] + shift;
            }
            int bytes = page.offset(next) - page.offset(from);
            System.arraycopy(page.slab, page.start + page.offset(from), rows, size, bytes);
            size += bytes;
            if (next < to) {
                endPage();
                add(page, next, to);
            }
        }

        /** Returns the pages so far, and starts again. */
        RowPage[] finish() {
            endPage();
            RowPage[] finished = pages.toArray(RowPage[]::new);
            pages.clear();
            return finished;
        }

        private void endPage() {
            if (count > 0) {
                if (slabUsed + size > slab.length) {
                    slab = expectedBytes < SlabPool.SMALL_BYTES ? new byte[size] : pool.take(expectedBytes);
                    slabUsed = 0;
                }
                System.arraycopy(rows, 0, slab, slabUsed, size);
                pages.add(new RowPage(slab, slabUsed, size, Arrays.copyOf(index, count)));
                slabUsed += size;
                size = 0;
                count = 0;
            }
        }
    }

    private final byte[] slab;
    private final int start;
    private final int sizeBytes;

    /** For each row, the high bits of its key's hash, and below them its offset in the page. */
    private final int[] index;

    private RowPage(byte[] slab, int start, int sizeBytes, int[] index) {
        this.slab = slab;
        this.start = start;
        this.sizeBytes = sizeBytes;
        this.index = index;
    }

    /** The array that it is part of. */
    byte[] slab() {
        return slab;
    }

    int count() {
        return index.length;
    }

    int sizeBytes() {
        return sizeBytes;
    }

    Cell row(int number) {
        return PackedRow.read(slab, start + offset(number));
    }

    /** One pass over the index waits for memory far less often than a binary search of the rows. */
    @Nullable
    Cell find(Cell key) {
        int tag = tagOf(key);
        for (int number = 0; number < index.length; number++) {
            if ((index[number] & ~OFFSET_MASK) == tag && compare(number, key) == 0) {
                return row(number);
            }
        }
        return null;
    }

    boolean startsAfter(Cell key) {
        return PackedRow.compare(slab, start, key) > 0;
    }

    /** As {@link Arrays#binarySearch}, among the rows from a number on. */
    int search(Cell key, int from) {
        int low = from;
        for (int high = index.length - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = compare(middle, key);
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

    private int compare(int number, Cell key) {
        return PackedRow.compare(slab, start + offset(number), key);
    }

    private int offset(int number) {
        return number < index.length ? index[number] & OFFSET_MASK : sizeBytes;
    }

    private static int tagOf(Cell key) {
        return key.keyHash() & ~OFFSET_MASK;
    }
}
