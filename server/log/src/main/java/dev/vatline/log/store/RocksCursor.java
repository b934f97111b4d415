package dev.vatline.log.store;

import dev.vatline.base.Rows.Row;
import dev.vatline.platform.disk.RealDisk;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** The whole rows in a range of a RocksDB database, as they were when it was made. */
final class RocksCursor implements Checkpoint.Cursor {
    private final RealDisk folder;
    private final RocksDB database;
    private final ReadOptions reading;
    private final Slice lower;
    private final Slice upper;
    private final Snapshot snapshot;
    private final RocksIterator iterator;
    private final boolean descending;
    private final ReadTimes times;
    private byte @Nullable [] nextKey;
    private boolean started;
    private boolean ended;

    /** It closes the options with itself. */
    RocksCursor(
            RealDisk folder,
            RocksDB database,
            ReadOptions reading,
            byte[] from,
            byte[] to,
            boolean descending,
            ReadTimes times) {
        this.times = times;
        this.folder = folder;
        this.database = database;
        this.reading = reading;
        this.descending = descending;
        lower = new Slice(from);
        upper = new Slice(Arrays.compareUnsigned(to, RowPieces.FIRST_KEY) < 0 ? to : RowPieces.FIRST_KEY);
        snapshot = database.getSnapshot();
        iterator = database.newIterator(
                reading.setIterateLowerBound(lower).setIterateUpperBound(upper).setSnapshot(snapshot));
    }

    @Override
    public @Nullable Row next() {
        try {
            if (!ended) {
                advance();
                if (iterator.isValid()) {
                    byte[] key = iterator.key();
                    return new Row(key, new RowPieces(database).complete(key, iterator.value(), snapshot));
                }
                ended = true;
            }
            iterator.status();
            return null;
        } catch (RocksDBException e) {
            throw RocksCheckpoint.translate(folder, e);
        }
    }

    @Override
    public void skipTo(byte[] key) {
        nextKey = key;
    }

    private void advance() {
        if (nextKey != null) {
            iterator.seek(nextKey);
            nextKey = null;
            started = true;
        } else if (started && descending) {
            iterator.prev();
        } else if (started) {
            iterator.next();
        } else {
            seek();
        }
    }

    private void seek() {
        long startNanos = System.nanoTime();
        if (descending) {
            iterator.seekToLast();
        } else {
            iterator.seekToFirst();
        }
        times.add(startNanos, System.nanoTime());
        started = true;
    }

    @Override
    public void close() {
        // To release a snapshot twice, or after its database, would crash the process.
        if (iterator.isOwningHandle() && database.isOwningHandle()) {
            iterator.close();
            database.releaseSnapshot(snapshot);
        }
        reading.close();
        lower.close();
        upper.close();
    }
}
