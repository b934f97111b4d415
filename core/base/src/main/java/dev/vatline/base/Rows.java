package dev.vatline.base;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a kernel remembers: ordered keys and their values. Reads see every earlier write, committed or not. The
 * driver commits the writes between two seals as one batch.
 *
 * <p>Keys sort as unsigned bytes. A key's first byte is its space, and a scan stays within one space. Spaces 254 and
 * 255 are reserved. Neither side changes an array after handing it over.
 */
public interface Rows {
    /** A batch that replaces or deletes more than this makes a kernel that runs ahead wait, until cluster version 6. */
    int UNDOABLE_BYTES = 512 << 10;

    /** One key and its value. */
    record Row(byte[] key, byte[] value) {}

    byte @Nullable [] get(byte[] key);

    /** Up to {@code limit} rows with {@code from <= key < to}, from the lowest key or from the highest. */
    List<Row> scan(byte[] from, byte[] to, int limit, boolean descending);

    /**
     * A scan in which, once the values have come to {@code valueBytes}, further rows may have empty ones. A store that has
     * rows on disk should not hold all their values at once.
     */
    default List<Row> scan(byte[] from, byte[] to, int limit, boolean descending, long valueBytes) {
        return scan(from, to, limit, descending);
    }

    default List<byte[]> keys(byte[] from, byte[] to, int limit) {
        return scan(from, to, limit, false, 0).stream().map(Row::key).toList();
    }

    /** Writes a key that is known to be absent. If it is deleted before a checkpoint, the checkpoint never sees it. */
    void insert(byte[] key, byte[] value);

    /** Writes a key that may be present. */
    void put(byte[] key, byte[] value);

    /** Deletes a key that may be absent. */
    void delete(byte[] key);

    /**
     * An insert, a put or, with no value, a deletion, for which the caller need make no arrays. It may change the key
     * afterwards, and the encoder is left empty.
     */
    default void writeLent(byte[] key, @Nullable Encoder value, boolean isInsert) {
        if (value == null) {
            delete(key.clone());
        } else if (isInsert) {
            insert(key.clone(), value.finish());
        } else {
            put(key.clone(), value.finish());
        }
    }
}
