package dev.vatline.runtime.vat;

import dev.vatline.base.Limits;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.wire.Value;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Walks a range of an object's saved rows, under a turn's changes. It fetches them in batches that shrink when rows are
 * large, so a page never brings much more into memory than it returns.
 */
final class Scan {
    private static final int FIRST_BATCH_ROWS = 16;
    private static final int BATCH_GROWTH = 8;

    private final boolean descending;
    private final Iterator<Map.Entry<byte[], Optional<Value>>> changes;
    private final Deque<Delivery.SavedRow> fetched = new ArrayDeque<>();
    private Map.@Nullable Entry<byte[], Optional<Value>> change;

    /** Null once there are no more saved rows. */
    private @Nullable Delivery source;

    private byte[] from;
    private byte[] to;
    private int batchRows = FIRST_BATCH_ROWS;

    Scan(
            @Nullable Delivery source,
            NavigableMap<byte[], Optional<Value>> changed,
            byte[] from,
            byte[] to,
            boolean descending) {
        NavigableMap<byte[], Optional<Value>> inRange = changed.subMap(from, true, to, false);
        this.changes =
                (descending ? inRange.descendingMap() : inRange).entrySet().iterator();
        this.change = changes.hasNext() ? changes.next() : null;
        this.source = source;
        this.from = from;
        this.to = to;
        this.descending = descending;
    }

    /** The next row, or null after the last. The caller expects to take {@code wanted} more. */
    Delivery.@Nullable SavedRow next(int wanted) {
        for (boolean skipping = false; ; skipping = true) {
            if (fetched.isEmpty()) {
                fetch(skipping ? batchRows : Math.min(wanted, batchRows));
            }
            Delivery.SavedRow saved = fetched.peek();
            var changed = change;
            if (changed == null) {
                return fetched.poll();
            }
            int order =
                    saved == null ? 1 : Arrays.compareUnsigned(saved.key(), changed.getKey()) * (descending ? -1 : 1);
            if (order < 0) {
                return fetched.poll();
            } else if (order == 0) {
                fetched.remove();
            }
            change = changes.hasNext() ? changes.next() : null;
            if (changed.getValue().isPresent()) {
                return new Delivery.SavedRow(
                        changed.getKey(), changed.getValue().get());
            }
        }
    }

    private void fetch(int count) {
        if (source == null) {
            return;
        }
        List<Delivery.SavedRow> rows = source.rows(from, to, count, descending);
        fetched.addAll(rows);
        long fetchedBytes =
                rows.stream().mapToLong(Delivery.SavedRow::sizeBytes).sum();
        if (rows.size() < count && fetchedBytes < Limits.PAGE_BYTES) {
            source = null;
            return;
        }
        byte[] last = rows.getLast().key();
        if (descending) {
            to = last;
        } else {
            from = Arrays.copyOf(last, last.length + 1);
        }
        int largestBytes =
                rows.stream().mapToInt(Delivery.SavedRow::sizeBytes).max().orElseThrow();
        batchRows = Math.clamp(Limits.PAGE_BYTES / largestBytes, 1, batchRows * BATCH_GROWTH);
    }
}
