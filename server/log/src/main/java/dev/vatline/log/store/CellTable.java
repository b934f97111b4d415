package dev.vatline.log.store;

import java.util.Arrays;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One space of a {@link Layer}: a hash table of addresses in its arena. It is put in order only where somebody scans it. */
final class CellTable {
    /** A key's copy and its place in a tree, besides the key's own bytes. */
    private static final int ORDERED_KEY_BYTES = 96;

    private static final int MOST_UNSCANNED_LAYERS = 4;
    private static final int MOST_UNORDERED = 4096;

    /** This bit of a bucket's hash is cleared once its key has been put in order. */
    private static final long UNORDERED = 1L << 62;

    private final RowArena arena;

    /** Open addressing. A bucket is zero, or has a key's hash and then its cell's address. */
    private long[] buckets = new long[8];

    private int size;
    private @Nullable TreeSet<Cell> ordered;
    private ScannedPrefixes scanned = new ScannedPrefixes();
    private long orderedBytes;

    /** The hashes of keys that have yet to be put in order. Most are gone again before that. */
    private int[] unordered = {};

    private int unorderedCount;
    private int unscannedLayers;

    CellTable(RowArena arena) {
        this.arena = arena;
    }

    /** An empty table that keeps order if this one has needed to, since sorting a full one stalls its loop. */
    @Nullable
    CellTable successor(RowArena next) {
        if (ordered == null || unscannedLayers == MOST_UNSCANNED_LAYERS) {
            return null;
        }
        CellTable table = new CellTable(next);
        table.ordered = new TreeSet<>();
        table.scanned = scanned.copy();
        table.unscannedLayers = unscannedLayers + 1;
        return table;
    }

    /** A copy that is only to be read. */
    CellTable copy(RowArena copied) {
        CellTable copy = new CellTable(copied);
        copy.buckets = buckets.clone();
        copy.size = size;
        return copy;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Without the arena's. */
    long heapBytes() {
        return (long) buckets.length * Long.BYTES + orderedBytes;
    }

    @Nullable
    Cell find(Cell probe) {
        long bucket = buckets[indexOf(probe)];
        return bucket == 0 ? null : arena.cell((int) bucket);
    }

    /** Reads the bucket where the search for a hash starts. */
    long touchBucket(int hash) {
        return buckets[hash & (buckets.length - 1)];
    }

    /** The address of a cell that probably has this hash's key, or else zero. It reads no cell. */
    int guessAddress(int hash) {
        int index = hash & (buckets.length - 1);
        while (buckets[index] != 0 && hashOf(buckets[index]) != hash) {
            index = after(index);
        }
        return (int) buckets[index];
    }

    /**
     * Returns whether it leaves a deletion. That of a fresh row leaves nothing.
     *
     * @param isAbsentBeneath whether the layers beneath are known to lack the row, unless this one has deleted it
     */
    boolean write(Cell change, boolean isAbsentBeneath) {
        int index = indexOf(change);
        long old = buckets[index];
        boolean isFresh = old == 0 ? isAbsentBeneath : arena.isFresh((int) old);
        if (old != 0) {
            arena.remove((int) old);
        }
        if (isFresh && change.isDeletion()) {
            if (old != 0) {
                remove(index, change);
            }
            return false;
        }
        long hash = old == 0 ? change.keyHash() : old >>> Integer.SIZE;
        buckets[index] = hash << Integer.SIZE | Integer.toUnsignedLong(arena.add(change, isFresh));
        if (old == 0) {
            added(change);
        }
        return change.isDeletion();
    }

    /** The cells are good until the next write. */
    Iterator<Cell> scan(Cell from, Cell to, boolean descending) {
        if (ordered == null) {
            ordered = new TreeSet<>();
        }
        if (scanned.add(from, to)) {
            for (Cell cell : sorted(Arrays.stream(addresses())
                    .filter(address -> scanned.covers(arena.cell(address)))
                    .toArray())) {
                addToOrder(cell);
            }
        }
        orderLatest();
        unscannedLayers = 0;
        NavigableSet<Cell> range = ordered.subSet(from, true, to, false);
        Iterator<Cell> keys = descending ? range.descendingIterator() : range.iterator();
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return keys.hasNext();
            }

            @Override
            public Cell next() {
                return Objects.requireNonNull(find(keys.next()));
            }
        };
    }

    /** Another thread may call this once the table is no longer written. */
    Cell[] sorted() {
        return sorted(addresses());
    }

    private Cell[] sorted(int[] addresses) {
        return CellSort.sorted(addresses.length, index -> arena.cell(addresses[index]));
    }

    private int[] addresses() {
        // In the order of their addresses, cells are read from memory in one sweep.
        int[] addresses = new int[size];
        int count = 0;
        for (long bucket : buckets) {
            if (bucket != 0) {
                addresses[count++] = (int) bucket;
            }
        }
        Arrays.sort(addresses);
        return addresses;
    }

    private void added(Cell change) {
        if (ordered != null && scanned.covers(change)) {
            orderLater(change.keyHash());
        }
        if (++size > buckets.length / 2) {
            long[] old = buckets;
            buckets = new long[2 * old.length];
            for (long bucket : old) {
                if (bucket != 0) {
                    int index = homeOf(bucket);
                    while (buckets[index] != 0) {
                        index = after(index);
                    }
                    buckets[index] = bucket;
                }
            }
        }
    }

    private void orderLater(int hash) {
        if (unorderedCount == unordered.length) {
            unordered = Arrays.copyOf(unordered, Math.max(1, 2 * unorderedCount));
        }
        unordered[unorderedCount++] = hash;
        if (unorderedCount == MOST_UNORDERED) {
            orderLatest();
        }
    }

    private void orderLatest() {
        for (int next = 0; next < unorderedCount; next++) {
            int hash = unordered[next];
            for (int index = hash & (buckets.length - 1); buckets[index] != 0; index = after(index)) {
                if (hashOf(buckets[index]) == hash) {
                    addToOrder(arena.cell((int) buckets[index]));
                }
            }
        }
        unorderedCount = 0;
    }

    private void addToOrder(Cell cell) {
        if (ordered != null && scanned.covers(cell) && ordered.add(new Cell(cell.detachedKey()))) {
            orderedBytes += ORDERED_KEY_BYTES + cell.keyLength();
            buckets[indexOf(cell)] &= ~UNORDERED;
        }
    }

    /** Moves later buckets back, so that none is cut off from where its search starts. */
    private void remove(int index, Cell key) {
        if (ordered != null && (buckets[index] & UNORDERED) == 0 && ordered.remove(key)) {
            orderedBytes -= ORDERED_KEY_BYTES + key.keyLength();
        }
        int mask = buckets.length - 1;
        int hole = index;
        for (int next = after(hole); buckets[next] != 0; next = after(next)) {
            if (((next - homeOf(buckets[next])) & mask) >= ((next - hole) & mask)) {
                buckets[hole] = buckets[next];
                hole = next;
            }
        }
        buckets[hole] = 0;
        size--;
    }

    /** The bucket that has a key, or else the empty one that it would take. */
    private int indexOf(Cell probe) {
        int hash = probe.keyHash();
        int index = hash & (buckets.length - 1);
        for (long bucket; (bucket = buckets[index]) != 0; index = after(index)) {
            if (hashOf(bucket) == hash && arena.hasKeyOf((int) bucket, probe)) {
                break;
            }
        }
        return index;
    }

    private static int hashOf(long bucket) {
        return (int) ((bucket | UNORDERED) >>> Integer.SIZE);
    }

    private int homeOf(long bucket) {
        return hashOf(bucket) & (buckets.length - 1);
    }

    private int after(int index) {
        return (index + 1) & (buckets.length - 1);
    }
}
