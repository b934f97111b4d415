package dev.vatline.log.store;

import dev.vatline.base.Limits;
import dev.vatline.base.RowFetcher.Read;
import java.util.Objects;
import org.rocksdb.Holder;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Tells whether RocksDB's cache has the blocks that a read needs. Of a large row, it looks only for the first piece. */
record CachedBlocks(RocksDB database) {
    private static final byte[] NO_ROOM = {};

    boolean isCached(Read read) {
        if (read.to() == null) {
            Holder<byte[]> value = new Holder<>();
            return !database.keyMayExist(read.from(), value) || value.getValue() != null;
        }
        try (Slice lower = new Slice(read.from());
                Slice upper = new Slice(Objects.requireNonNull(read.to()));
                ReadOptions reading = new ReadOptions()
                        .setReadTier(ReadTier.BLOCK_CACHE_TIER)
                        .setIterateLowerBound(lower)
                        .setIterateUpperBound(upper);
                RocksIterator rows = database.newIterator(reading)) {
            Runnable next = read.descending() ? rows::prev : rows::next;
            if (read.descending()) {
                rows.seekToLast();
            } else {
                rows.seekToFirst();
            }
            long bytes = 0;
            for (int count = 1; rows.isValid() && count < read.limit() && bytes < Limits.PAGE_BYTES; count++) {
                bytes += rows.value(NO_ROOM);
                next.run();
            }
            rows.status();
            return true;
        } catch (RocksDBException _) {
            // A block is missing. If it was damage instead, the fetch reports that.
            return false;
        }
    }
}
