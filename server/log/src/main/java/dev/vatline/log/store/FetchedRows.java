package dev.vatline.log.store;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows that were lately fetched from a checkpoint for turns that wait. Those turns then need not ask RocksDB, which takes as long for
 * a cached row as the rest of a turn does. Any thread may use it. See journal/design/cold-reads.md.
 */
final class FetchedRows {
    /** @param value null if there is no such row */
    record Fetched(byte[] key, byte @Nullable [] value) {
        private long heapBytes() {
            return ROW_OVERHEAD_BYTES + key.length + (value == null ? 0L : value.length);
        }
    }

    private static final int ROW_OVERHEAD_BYTES = 160;

    /** No row may take more than one part in this many of the room. */
    private static final int FEWEST_ROWS = 64;

    private final long mostBytes;
    private final LinkedHashMap<ByteBuffer, Fetched> oldestFirst = new LinkedHashMap<>();
    private long heapBytes;
    private long changes;

    FetchedRows(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Reads a row, and keeps it unless the source has changed meanwhile. Others do not wait for the read. */
    void fetch(byte[] key, Function<byte[], byte @Nullable []> source) {
        long changesBefore = changes();
        keep(new Fetched(key, source.apply(key)), changesBefore);
    }

    synchronized @Nullable Fetched find(byte[] key) {
        return oldestFirst.isEmpty() ? null : oldestFirst.get(ByteBuffer.wrap(key));
    }

    /** Must follow each change to the source, before anyone relies on seeing that change. */
    synchronized void forget() {
        changes++;
        oldestFirst.clear();
        heapBytes = 0;
    }

    private synchronized long changes() {
        return changes;
    }

    private synchronized void keep(Fetched row, long changesBefore) {
        if (changes == changesBefore
                && row.heapBytes() <= mostBytes / FEWEST_ROWS
                && oldestFirst.putIfAbsent(ByteBuffer.wrap(row.key), row) == null) {
            heapBytes += row.heapBytes();
            while (heapBytes > mostBytes) {
                heapBytes -= oldestFirst.pollFirstEntry().getValue().heapBytes();
            }
        }
    }
}
