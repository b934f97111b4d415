package dev.vatline.log.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes one space's pages, in order: from rows, from pages that stay as they are, and from pages with their changes. */
final class PageBuilder {
    /** Decides what a change leaves in the place of a row. */
    interface Replacement {
        /** Null stands for no row, which a deletion always leaves. The old one is good only during the call. */
        @Nullable
        Cell of(@Nullable Cell old, Cell change);
    }

    private static final int FEW_ROWS = RowPage.MOST_ROWS / 8;
    private static final int FEW_BYTES = RowPage.MOST_BYTES / 8;

    private final List<RowPage> pages = new ArrayList<>();
    private final byte[] draft = RowPage.newDraft();
    private final byte[] oldRow = new byte[RowPage.MOST_BYTES / 4];

    /** The packed rows that are in no page yet. */
    private final byte[] rows = new byte[RowPage.MOST_BYTES + RowPattern.SLACK_BYTES];

    private final int[] starts = new int[RowPage.MOST_ROWS + 1];
    private final int[] tags = new int[RowPage.MOST_ROWS];
    private int count;

    /**
     * Adds a page with its changes, which are in order. Most pages have none or only lose a few rows, and are not packed
     * again unless the rows before them are too few for a page.
     */
    void add(RowPage page, List<Cell> changes, Replacement replacement) {
        boolean followsFew = count > 0 && count < FEW_ROWS && starts[count] < FEW_BYTES;
        boolean onlyThins =
                page.count() - changes.size() >= FEW_ROWS && changes.stream().allMatch(Cell::isDeletion);
        if (followsFew || !(changes.isEmpty() || onlyThins)) {
            merge(page, changes, replacement);
        } else {
            endPage(count);
            pages.add(changes.isEmpty() ? page : thin(page, changes, replacement));
        }
    }

    /** @param changes in order */
    void merge(@Nullable RowPage page, List<Cell> changes, Replacement replacement) {
        int next = 0;
        for (int number = 0; page != null && number < page.count(); number++) {
            page.copy(number, oldRow);
            int order = -1;
            for (; next < changes.size() && (order = PackedRow.compare(oldRow, 0, changes.get(next))) > 0; next++) {
                add(replacement.of(null, changes.get(next)));
            }
            if (order == 0) {
                add(replacement.of(PackedRow.read(oldRow, 0), changes.get(next++)));
            } else {
                int rowBytes = PackedRow.size(oldRow, 0);
                System.arraycopy(oldRow, 0, rows, reserve(rowBytes, page.tag(number)), rowBytes);
            }
        }
        for (; next < changes.size(); next++) {
            add(replacement.of(null, changes.get(next)));
        }
    }

    /** Returns the pages so far, and starts again. */
    List<RowPage> finish() {
        endPage(count);
        List<RowPage> finished = List.copyOf(pages);
        pages.clear();
        return finished;
    }

    private RowPage thin(RowPage page, List<Cell> deletions, Replacement replacement) {
        BitSet gone = new BitSet();
        for (Cell deletion : deletions) {
            int number = page.nextLike(deletion, gone.length());
            while (number < page.count() && !hasKey(page, number, deletion)) {
                number = page.nextLike(deletion, number + 1);
            }
            boolean isThere = number < page.count();
            gone.set(number, isThere);
            replacement.of(isThere ? PackedRow.read(oldRow, 0) : null, deletion);
        }
        return gone.isEmpty() ? page : page.without(gone);
    }

    /** Leaves the row in {@link #oldRow}. */
    private boolean hasKey(RowPage page, int number, Cell key) {
        page.copy(number, oldRow);
        return PackedRow.compare(oldRow, 0, key) == 0;
    }

    private void add(@Nullable Cell row) {
        if (row != null) {
            PackedRow.write(rows, reserve(PackedRow.sizeOf(row), RowPage.tagOf(row)), row, row.isFresh);
        }
    }

    /** Returns where the next row goes. A full page is cut in half, so that both have room to grow. */
    private int reserve(int rowBytes, int tag) {
        while (count == RowPage.MOST_ROWS || starts[count] + rowBytes > RowPage.MOST_BYTES) {
            endPage(Math.ceilDiv(count, 2));
        }
        tags[count] = tag;
        starts[count + 1] = starts[count] + rowBytes;
        return starts[count++];
    }

    private void endPage(int pageRows) {
        if (pageRows > 0) {
            pages.add(RowPage.of(rows, starts, tags, pageRows, draft));
            int pageBytes = starts[pageRows];
            System.arraycopy(rows, pageBytes, rows, 0, starts[count] - pageBytes);
            count -= pageRows;
            System.arraycopy(tags, pageRows, tags, 0, count);
            for (int number = 0; number <= count; number++) {
                starts[number] = starts[pageRows + number] - pageBytes;
            }
        }
    }
}
