package dev.vatline.log.store;

import dev.vatline.base.Hashes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest small writes to one space, packed in the order that they came. Most rows are soon replaced or
 * deleted, and those never cost an object or a visit to a {@link Layer}.
 */
final class Tail {
    private static final int LARGEST_PART_BYTES = 255;

    /** A write is its flags, the lengths of its key and value, and then those. */
    private static final int HEAD_BYTES = 3;

    /** The row was absent before this write, and before any that this one has replaced. */
    private static final int INSERTS = 1;

    private static final int DELETES = 2;
    private static final int REPLACED = 4;

    /** Doubled often enough, this stays below the size that G1 calls humongous, and starts to mark the heap for. */
    private static final int FIRST_BYTES = 1000;

    private static final int FULL_BYTES = 2000 * FIRST_BYTES;

    private static final long[] NO_BUCKETS = {};

    private byte[] packed = new byte[FIRST_BYTES];
    private int size;
    private int writes;

    /** Open addressing. Each bucket has a key's hash, and one more than the offset of its latest write. */
    private long[] latest = NO_BUCKETS;

    /** The writes before this offset are in {@link #latest}. */
    private int marked;

    static boolean takes(byte[] key, byte @Nullable [] value) {
        return key.length <= LARGEST_PART_BYTES && (value == null || value.length <= LARGEST_PART_BYTES);
    }

    /** The most that its writes could add to a layer. */
    long heapBytes() {
        return size + (long) writes * Layer.CELL_BYTES;
    }

    /** Whether this many tails like it would together be full, or could add more than a limit to a layer. */
    boolean exceeds(long limitBytes, int times) {
        return size * times > FULL_BYTES || heapBytes() * times > limitBytes;
    }

    void add(byte[] key, byte @Nullable [] value, boolean isInsert) {
        int valueBytes = value == null ? 0 : value.length;
        int end = size + HEAD_BYTES + key.length + valueBytes;
        if (end > packed.length) {
            packed = Arrays.copyOf(packed, 2 * packed.length);
        }
        packed[size] = (byte) (value == null ? DELETES : isInsert ? INSERTS : 0);
        packed[size + 1] = (byte) key.length;
        packed[size + 2] = (byte) valueBytes;
        System.arraycopy(key, 0, packed, size + HEAD_BYTES, key.length);
        if (value != null) {
            System.arraycopy(value, 0, packed, end - valueBytes, valueBytes);
        }
        size = end;
        writes++;
    }

    /** The latest write of a row, or null if it has none here. */
    @Nullable
    Cell find(byte[] key) {
        markReplaced();
        int bucket = bucket(Hashes.of(key, 0, key.length), key, 0, key.length);
        if (latest[bucket] == 0) {
            return null;
        }
        Cell cell = new Cell(key);
        cell.value = value(offset(bucket));
        return cell;
    }

    /** Keeps only the last write of each row, and none of a row that came and went. */
    void condense() {
        markReplaced();
        int kept = 0;
        writes = 0;
        for (int at = 0, length; at < size; at += length) {
            length = length(at);
            if ((packed[at] & REPLACED) == 0 && packed[at] != (INSERTS | DELETES)) {
                System.arraycopy(packed, at, packed, kept, length);
                kept += length;
                writes++;
            }
        }
        size = kept;
        latest = NO_BUCKETS;
    }

    /** Hands over every write, and is left empty. It must just have been condensed. */
    void drain(Batch.Reader reader) {
        for (int at = 0; at < size; at += length(at)) {
            reader.write(
                    Arrays.copyOfRange(packed, at + HEAD_BYTES, keyEnd(at)), value(at), (packed[at] & INSERTS) != 0);
        }
        size = 0;
        writes = 0;
    }

    /** Brings {@link #latest} up to date. */
    private void markReplaced() {
        int buckets = Integer.highestOneBit(3 * writes + 1);
        if (buckets > latest.length) {
            latest = new long[buckets];
            marked = 0;
        }
        for (int at = marked; at < size; at += length(at)) {
            if (packed[at] != REPLACED) {
                int hash = Hashes.of(packed, at + HEAD_BYTES, keyEnd(at));
                int bucket = bucket(hash, packed, at + HEAD_BYTES, keyEnd(at));
                if (latest[bucket] != 0) {
                    int before = offset(bucket);
                    packed[at] = (byte) ((packed[at] & DELETES) | (packed[before] & INSERTS));
                    packed[before] = REPLACED;
                }
                latest[bucket] = (long) hash << Integer.SIZE | (at + 1);
            }
        }
        marked = size;
    }

    /** The bucket that has a key, or else the empty one that it would take. */
    private int bucket(int hash, byte[] key, int from, int to) {
        int mask = latest.length - 1;
        int bucket = hash & mask;
        for (long seen; (seen = latest[bucket]) != 0; bucket = (bucket + 1) & mask) {
            int at = offset(bucket);
            if ((int) (seen >>> Integer.SIZE) == hash
                    && Arrays.equals(packed, at + HEAD_BYTES, keyEnd(at), key, from, to)) {
                break;
            }
        }
        return bucket;
    }

    private int offset(int bucket) {
        return (int) latest[bucket] - 1;
    }

    private byte @Nullable [] value(int at) {
        return (packed[at] & DELETES) != 0 ? null : Arrays.copyOfRange(packed, keyEnd(at), at + length(at));
    }

    private int keyEnd(int at) {
        return at + HEAD_BYTES + (packed[at + 1] & 0xFF);
    }

    private int length(int at) {
        return keyEnd(at) - at + (packed[at + 2] & 0xFF);
    }
}
