package dev.vatline.log.store;

import dev.vatline.base.Rows.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One scan over layers and the checkpoint beneath them, where the topmost that mentions a key decides it. */
final class Merge {
    private static final class Source {
        final Supplier<@Nullable Cell> cells;

        @Nullable
        Cell head;

        Source(Supplier<@Nullable Cell> cells) {
            this.cells = cells;
        }
    }

    private final List<Source> sources = new ArrayList<>(3);
    private final Comparator<Cell> order;

    Merge(boolean descending) {
        order = descending ? Comparator.reverseOrder() : Comparator.naturalOrder();
    }

    /** Adds a layer beneath those already added. */
    void add(Iterator<Cell> cells) {
        sources.add(new Source(() -> cells.hasNext() ? cells.next() : null));
    }

    void add(Checkpoint.Cursor cursor) {
        sources.add(new Source(() -> {
            Row row = cursor.next();
            if (row == null) {
                return null;
            }
            Cell cell = new Cell(row.key());
            cell.value = row.value();
            return cell;
        }));
    }

    List<Row> take(int limit, long valueBytes) {
        List<Row> rows = new ArrayList<>();
        long room = valueBytes;
        Cell cell = null;
        while (rows.size() < limit && (cell = next(cell)) != null) {
            if (cell.value != null) {
                rows.add(new Row(cell.key(), room > 0 ? cell.value : new byte[0]));
                room -= cell.value.length;
            }
        }
        return rows;
    }

    /** The cell after the one that was last returned, which may be a deletion. */
    @Nullable
    Cell next(@Nullable Cell previous) {
        Cell best = null;
        for (Source source : sources) {
            if (previous == null || previous.equals(source.head)) {
                source.head = source.cells.get();
            }
            if (source.head != null && (best == null || order.compare(source.head, best) < 0)) {
                best = source.head;
            }
        }
        return best;
    }
}
