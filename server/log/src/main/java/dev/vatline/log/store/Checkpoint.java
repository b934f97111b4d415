package dev.vatline.log.store;

import dev.vatline.base.RowFetcher.Read;
import dev.vatline.base.Rows.Row;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ordered rows on disk. One thread may read while another writes. Any method throws {@link DamageException} if it meets
 * damage, and {@link UncheckedIOException} if the disk fails.
 */
public interface Checkpoint extends AutoCloseable {
    /** A key's new value, or null if it is deleted. */
    interface Change {
        byte[] key();

        byte @Nullable [] value();
    }

    /** Rows as they were when the cursor was made. It must be closed before its checkpoint is. */
    interface Cursor extends AutoCloseable {
        @Nullable
        Row next();

        /** In an ascending scan, may pass over the rows before a key that is higher than the last row's. */
        default void skipTo(byte[] key) {}

        @Override
        void close();
    }

    byte @Nullable [] get(byte[] key);

    /** The rows with {@code from <= key < to}. */
    Cursor scan(byte[] from, byte[] to, boolean descending);

    /** Every row from a key on, in ascending order, read so as not to displace cached rows. */
    Cursor scanAll(byte[] from);

    /** Whether its latest reads have waited much for the disk. */
    default boolean isSlow() {
        return false;
    }

    /** Whether a read would need nothing from the disk. It is only a hint. */
    default boolean isCached(Read read) {
        return true;
    }

    /** Makes a read, so that it is cached for a while. Any number of threads may do this at once. */
    default void cache(Read read) {}

    /** Makes all of the changes durable, or none. Their keys are distinct and ascending. */
    void write(List<? extends Change> changes);

    /** Starts to free the space of deleted rows, if there are many, and returns at once. It should be called every few seconds. */
    default void tidy() {}

    @Override
    void close();
}
