package dev.vatline.log.store;

import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One space of the {@link ResidentRows}. It never changes. */
final class SortedRows implements Iterable<Cell> {
    static final SortedRows EMPTY = new SortedRows(new RowPage[0]);

    /** Decides what a change leaves in the place of a row. */
    interface Replacement {
        /** Null stands for no row. */
        @Nullable
        Cell of(@Nullable Cell old, Cell change);
    }

    private final RowPage[] pages;
    private final long sizeBytes;

    /** Two {@linkplain Cell#keyWord words} of each page's first key. Finding a page then seldom reads any. */
    private final long[] firstWords;

    SortedRows(RowPage[] pages) {
        this.pages = pages;
        this.sizeBytes = Arrays.stream(pages).mapToLong(RowPage::sizeBytes).sum();
        this.firstWords = new long[2 * pages.length];
        Arrays.setAll(firstWords, index -> pages[index / 2].row(0).keyWord(index % 2));
    }

    boolean isEmpty() {
        return pages.length == 0;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    Stream<byte[]> slabs() {
        return Arrays.stream(pages).map(RowPage::slab);
    }

    @Nullable
    Cell find(Cell probe) {
        return isEmpty() ? null : pages[pageOf(probe)].find(probe);
    }

    @Override
    public Iterator<Cell> iterator() {
        return new Walk(0, 0, pages.length, 0, false);
    }

    /** The rows with {@code from <= key < to}. */
    Iterator<Cell> scan(Cell from, Cell to, boolean descending) {
        if (isEmpty()) {
            return iterator();
        }
        int firstPage = pageOf(from);
        int lastPage = to.space() == from.space() ? pageOf(to) : pages.length - 1;
        return new Walk(firstPage, rowsBefore(firstPage, from), lastPage, rowsBefore(lastPage, to), descending);
    }

    /**
     * Shares no page with these rows, so that their slabs can be used again.
     *
     * @param changes in order
     */
    SortedRows with(Cell[] changes, Replacement replacement, RowPage.Builder out) {
        int next = 0;
        for (int number = 0; number < pages.length; number++) {
            RowPage page = pages[number];
            int copied = 0;
            for (; next < changes.length && belongsBefore(number + 1, changes[next]); next++) {
                int found = page.search(changes[next], copied);
                out.add(page, copied, found < 0 ? ~found : found);
                copied = found < 0 ? ~found : found + 1;
                addIfAny(out, replacement.of(found < 0 ? null : page.row(found), changes[next]));
            }
            out.add(page, copied, page.count());
        }
        for (; next < changes.length; next++) {
            addIfAny(out, replacement.of(null, changes[next]));
        }
        return new SortedRows(out.finish());
    }

    private boolean belongsBefore(int page, Cell key) {
        return page == pages.length || pages[page].startsAfter(key);
    }

    /** The last page that does not start after a key of this space, or else the first. */
    private int pageOf(Cell key) {
        long first = key.keyWord(0);
        long second = key.keyWord(1);
        int low = 0;
        for (int high = pages.length - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            int order = firstWords[2 * middle] != first
                    ? Long.compareUnsigned(firstWords[2 * middle], first)
                    : Long.compareUnsigned(firstWords[2 * middle + 1], second);
            if (order > 0 || (order == 0 && pages[middle].startsAfter(key))) {
                high = middle - 1;
            } else {
                low = middle;
            }
        }
        return low;
    }

    private int rowsBefore(int page, Cell key) {
        int found = pages[page].search(key, 0);
        return found < 0 ? ~found : found;
    }

    private static void addIfAny(RowPage.Builder out, @Nullable Cell row) {
        if (row != null) {
            out.add(row);
        }
    }

    /** Takes rows from one end of a range. Each end is a page, and how many of its rows come before. */
    private final class Walk implements Iterator<Cell> {
        private final boolean descending;
        private int lowPage;
        private int lowRows;
        private int highPage;
        private int highRows;

        Walk(int lowPage, int lowRows, int highPage, int highRows, boolean descending) {
            this.lowPage = lowPage;
            this.lowRows = lowRows;
            this.highPage = highPage;
            this.highRows = highRows;
            this.descending = descending;
        }

        @Override
        public boolean hasNext() {
            if (lowPage < highPage && lowRows == pages[lowPage].count()) {
                lowPage++;
                lowRows = 0;
            }
            if (lowPage < highPage && highRows == 0) {
                highRows = pages[--highPage].count();
            }
            return lowPage < highPage || lowRows < highRows;
        }

        @Override
        public Cell next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            return descending ? pages[highPage].row(--highRows) : pages[lowPage].row(lowRows++);
        }
    }
}
