package dev.vatline.log.store;

import dev.vatline.base.Rows.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One scan over layers and the checkpoint beneath them, where the topmost that mentions a key decides it. */
final class Merge {
    /** Reading this many takes about as long as a seek. */
    private static final int ROWS_FOR_A_SEEK = 4;

    private static final class Source {
        final Supplier<@Nullable Cell> cells;

        @Nullable
        Cell head;

        /** Whether the head's key has been decided. A source is not read further until it must be. */
        boolean isUsed = true;

        /** Null unless it can pass over rows without reading them. */
        final Checkpoint.@Nullable Cursor cursor;

        Source(Checkpoint.@Nullable Cursor cursor, Supplier<@Nullable Cell> cells) {
            this.cursor = cursor;
            this.cells = cells;
        }
    }

    private final List<Source> sources = new ArrayList<>(4);
    private final boolean descending;

    Merge(boolean descending) {
        this.descending = descending;
    }

    /** Joins parts, and asks for each only when it is needed. */
    static Iterator<Cell> oneAfterAnother(int parts, IntFunction<Iterator<Cell>> opener) {
        return new Iterator<>() {
            private Iterator<Cell> part = Collections.emptyIterator();
            private int opened;

            @Override
            public boolean hasNext() {
                while (!part.hasNext() && opened < parts) {
                    part = opener.apply(opened++);
                }
                return part.hasNext();
            }

            @Override
            public Cell next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return part.next();
            }
        };
    }

    /** Adds a layer beneath those already added. */
    void add(Iterator<Cell> cells) {
        sources.add(new Source(null, () -> cells.hasNext() ? cells.next() : null));
    }

    /** Adds a checkpoint's rows, without those of the log's own space. */
    void add(Checkpoint.Cursor cursor) {
        sources.add(new Source(cursor, () -> {
            Row row = cursor.next();
            return row == null || (row.key()[0] & 0xFF) == ReplicaRows.OWN_SPACE
                    ? null
                    : new Cell(row.key(), row.value(), false);
        }));
    }

    List<Row> take(int limit, long valueBytes) {
        List<Row> rows = new ArrayList<>();
        long room = valueBytes;
        for (Cell row; rows.size() < limit && (row = nextRow()) != null; room -= row.valueLength()) {
            rows.add(new Row(row.key(), room > 0 ? Objects.requireNonNull(row.value()) : new byte[0]));
        }
        return rows;
    }

    /** The next cell that is not a deletion, or null at the end. */
    @Nullable
    Cell nextRow() {
        Cell cell = next();
        while (cell != null && cell.isDeletion()) {
            cell = next();
        }
        return cell;
    }

    /** Passes over the rows before a key, in an ascending scan. */
    void skipTo(Cell key) {
        for (Source source : sources) {
            for (int passed = 0; source.isUsed || (source.head != null && source.head.compareTo(key) < 0); passed++) {
                if (passed == ROWS_FOR_A_SEEK && source.cursor != null) {
                    source.cursor.skipTo(key.key());
                }
                source.head = source.cells.get();
                source.isUsed = false;
            }
        }
    }

    private @Nullable Cell next() {
        Cell best = null;
        // A bit for each source whose head has the best key.
        int tied = 0;
        for (int index = 0; index < sources.size(); index++) {
            Source source = sources.get(index);
            if (source.isUsed) {
                source.head = source.cells.get();
                source.isUsed = false;
            }
            Cell head = source.head;
            if (head != null) {
                int order = best == null ? -1 : descending ? best.compareTo(head) : head.compareTo(best);
                if (order < 0) {
                    best = head;
                    tied = 0;
                }
                tied |= order <= 0 ? 1 << index : 0;
            }
        }
        for (; tied != 0; tied &= tied - 1) {
            sources.get(Integer.numberOfTrailingZeros(tied)).isUsed = true;
        }
        return best;
    }
}
