package dev.vatline.kernel.vat;

import dev.vatline.base.Decoder;
import dev.vatline.base.Limits;
import dev.vatline.base.Rows;
import dev.vatline.kernel.order.Exports;
import dev.vatline.kernel.order.RowHistory;
import dev.vatline.kernel.store.Store;
import dev.vatline.wire.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Finds out whether a row that an earlier build saved mentions its own object. Rows that are written meanwhile say so themselves. */
final class OwnerSearch {
    private static final int PAGE_ROWS = 10_000;

    private final Store store;
    private final Heap heap;

    /** The last key that each unfinished search has read. One that is forgotten starts again. */
    private final Map<Long, byte[]> reached = new HashMap<>();

    OwnerSearch(Store store, Heap heap) {
        this.store = store;
        this.heap = heap;
    }

    /** Reads one more page. Returns {@link RowHistory#MENTIONING} if that does not settle it. */
    RowHistory proceed(long owner) {
        byte[] lastKey = Objects.requireNonNullElse(reached.remove(owner), new byte[0]);
        List<Rows.Row> page = heap.storedRows(owner, lastKey, PAGE_ROWS, Limits.PAGE_BYTES);
        long readBytes = 0;
        int readRows = 0;
        for (Rows.Row row : page) {
            byte[] bytes = row.value().length > 0
                    ? row.value()
                    : Objects.requireNonNull(store.rows().get(row.key()));
            store.noteLoaded(bytes.length);
            readBytes += bytes.length;
            if (Exports.mentions(Decoder.whole(bytes, Value::read), owner)) {
                return RowHistory.MENTIONING_OWNER;
            } else if (++readRows == PAGE_ROWS || readBytes >= Limits.PAGE_BYTES) {
                reached.put(owner, row.key());
                return RowHistory.MENTIONING;
            }
        }
        return RowHistory.MENTIONING_OTHERS;
    }
}
