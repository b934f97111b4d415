package dev.vatline.log.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** One space of the {@link ResidentRows}. It never changes. */
final class SortedRows implements Iterable<Cell> {
    static final SortedRows EMPTY = new SortedRows(List.of());

    private final RowPage[] pages;
    private final long sizeBytes;

    /** Two {@linkplain Cell#keyWord words} of each page's first key. Finding a page then seldom reads any. */
    private final long[] firstWords;

    SortedRows(List<RowPage> pages) {
        this.pages = pages.toArray(RowPage[]::new);
        this.sizeBytes = pages.stream().mapToLong(RowPage::sizeBytes).sum();
        this.firstWords = new long[2 * pages.size()];
        Arrays.setAll(firstWords, index -> pages.get(index / 2).firstKey().keyWord(index % 2));
    }

    boolean isEmpty() {
        return pages.length == 0;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    List<RowPage> pages() {
        return Arrays.asList(pages);
    }

    /** Some changes that belong in one page. */
    record Share(RowPage page, List<Cell> changes) {}

    /** Divides changes, which are in order, among the pages. With no pages there are no shares. */
    List<Share> sharesOf(List<Cell> changes) {
        List<Share> shares = new ArrayList<>();
        for (int from = 0, to; from < changes.size() && !isEmpty(); from = to) {
            int page = pageOf(changes.get(from));
            int found = page + 1 < pages.length
                    ? Collections.binarySearch(changes, pages[page + 1].firstKey())
                    : changes.size();
            to = found < 0 ? ~found : found;
            shares.add(new Share(pages[page], changes.subList(from, to)));
        }
        return shares;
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
        int first = pageOf(from);
        int last = to.space() == from.space() ? pageOf(to) : pages.length - 1;
        return new Walk(first, pages[first].rowsBefore(from), last, pages[last].rowsBefore(to), descending);
    }

    /**
     * Shares with these rows the pages that do not change.
     *
     * @param changes in order
     */
    SortedRows with(List<Cell> changes, PageBuilder.Replacement replacement, PageBuilder out) {
        int next = 0;
        for (int number = 0; number < pages.length; number++) {
            int first = next;
            Cell following = number + 1 < pages.length ? pages[number + 1].firstKey() : null;
            while (next < changes.size()
                    && (following == null || changes.get(next).compareTo(following) < 0)) {
                next++;
            }
            out.add(pages[number], changes.subList(first, next), replacement);
        }
        out.merge(null, changes.subList(next, changes.size()), replacement);
        return new SortedRows(out.finish());
    }

    /** Adds, in order, the writes that turn a checkpoint with the pages of {@code before} into one with these. */
    @SuppressWarnings("ReferenceEquality")
    void addWritesSince(SortedRows before, List<Cell> writes) {
        for (int old = 0, now = 0; old < before.pages.length || now < pages.length; ) {
            int order = old == before.pages.length
                    ? 1
                    : now == pages.length ? -1 : before.pages[old].firstKey().compareTo(pages[now].firstKey());
            if (order < 0) {
                writes.add(before.pages[old].stored().deletion());
            } else if (order > 0 || before.pages[old] != pages[now]) {
                writes.add(pages[now].stored());
            }
            old += order <= 0 ? 1 : 0;
            now += order >= 0 ? 1 : 0;
        }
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
            if (order > 0 || (order == 0 && pages[middle].firstKey().compareTo(key) > 0)) {
                high = middle - 1;
            } else {
                low = middle;
            }
        }
        return low;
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
