package dev.vatline.log.store;

import dev.vatline.base.Hashes;
import dev.vatline.base.Rows.Row;
import dev.vatline.log.LogTuning;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Tells, from memory, that most absent rows are not on disk. Each new idempotency key is such a row, and RocksDB would ask each of
 * its files about it.
 *
 * <p>A space gets a filter only once it is searched in vain, so followers have none. Each such search pays for reading some more of the
 * space's keys into the filter, at the next checkpoint. Any thread may search, but only the one that saves may do the rest.
 */
final class DiskKeys {
    /** Reading this much takes about as long as one search. */
    private static final int BYTES_FOR_A_MISS = 1 << 10;

    /** Filters have three sizes, each this many times the last. */
    private static final int GROWTH = 64;

    /** With so many keys to a word, one absent key in 30 passes. No more are read then. */
    private static final int ENOUGH_KEYS = 8;

    /** Now one in ten does. Deleted keys never leave a filter, so it is made again. */
    private static final int TOO_MANY_KEYS = 12;

    /** A Bloom filter of the keys before {@link #unread}. A key's bits are in one word, so a search waits for memory once. */
    private static final class Filter {
        final long[] words;
        long keys;
        volatile Cell unread;

        Filter(int space, int length) {
            words = new long[length];
            unread = startOf(space);
        }

        void add(Cell key) {
            if (!mayHave(key)) {
                words[wordOf(key)] |= bitsOf(key);
                keys++;
            }
        }

        boolean mayHave(Cell key) {
            return (~words[wordOf(key)] & bitsOf(key)) == 0;
        }

        boolean covers(Cell key) {
            return key.compareTo(unread) < 0;
        }

        boolean has(int keysToAWord) {
            return keys >= (long) keysToAWord * words.length;
        }

        private int wordOf(Cell key) {
            return (int) Math.unsignedMultiplyHigh(Hashes.ofName(key.keyHash()), words.length);
        }

        private static long bitsOf(Cell key) {
            int hash = key.keyHash();
            return 1L << hash | 1L << (hash >> 6) | 1L << (hash >> 12) | 1L << (hash >> 18);
        }
    }

    private final AtomicReferenceArray<@Nullable Filter> filters = new AtomicReferenceArray<>(ReplicaRows.SPACES);
    private final AtomicLongArray misses = new AtomicLongArray(ReplicaRows.SPACES);

    byte @Nullable [] get(Cell key, Checkpoint disk) {
        if (rulesOut(key)) {
            return null;
        }
        byte[] value = disk.get(key.detachedKey());
        if (value == null && key.hasLongKey()) {
            misses.incrementAndGet(key.space());
        }
        return value;
    }

    boolean rulesOut(Cell key) {
        Filter filter = filters.get(key.space());
        return filter != null && filter.covers(key) && !filter.mayHave(key);
    }

    /** Must come before a row goes to the disk. */
    void add(Cell row) {
        Filter filter = filters.get(row.space());
        if (filter != null && !row.isDeletion() && filter.covers(row)) {
            filter.add(row);
        }
    }

    /** Follows a checkpoint's last write. Blocks. */
    void readMore(Checkpoint disk, LogTuning tuning) {
        for (int space = 0; space < ReplicaRows.OWN_SPACE; space++) {
            long bytes = Math.min(misses.getAndSet(space, 0) * BYTES_FOR_A_MISS, tuning.overlayBytes() / 2);
            while (bytes > 0) {
                Filter filter = filterWithRoom(space, (int) (tuning.filterBytes() / Long.BYTES));
                boolean isDone = filter.unread.space() > space || filter.has(ENOUGH_KEYS);
                bytes = isDone ? 0 : read(disk, filter, bytes);
            }
        }
    }

    private Filter filterWithRoom(int space, int mostWords) {
        Filter filter = filters.get(space);
        if (filter == null) {
            filter = new Filter(space, Math.ceilDiv(mostWords, GROWTH * GROWTH));
        } else if (filter.has(filter.words.length < mostWords ? ENOUGH_KEYS : TOO_MANY_KEYS)) {
            filter = new Filter(space, Math.min(filter.words.length * GROWTH, mostWords));
        }
        filters.set(space, filter);
        return filter;
    }

    /** Returns how many of the bytes are left. */
    private static long read(Checkpoint disk, Filter filter, long bytes) {
        int space = filter.unread.space();
        long leftBytes = bytes;
        try (Checkpoint.Cursor cursor = disk.scanAll(filter.unread.key())) {
            for (Row row = cursor.next(); row != null && (row.key()[0] & 0xFF) == space; row = cursor.next()) {
                Cell key = new Cell(row.key());
                if (leftBytes <= 0 || filter.has(ENOUGH_KEYS)) {
                    filter.unread = key;
                    return leftBytes;
                }
                filter.add(key);
                leftBytes -= row.key().length + row.value().length;
            }
        }
        filter.unread = startOf(space + 1);
        return leftBytes;
    }

    private static Cell startOf(int space) {
        return new Cell(new byte[] {(byte) space});
    }
}
