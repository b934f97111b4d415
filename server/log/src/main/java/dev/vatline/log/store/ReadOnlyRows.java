package dev.vatline.log.store;

import dev.vatline.base.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's rows as they are at this moment, for a reader that does not lead. */
public record ReadOnlyRows(ReplicaRows store) implements Rows {
    @Override
    public byte @Nullable [] get(byte[] key) {
        return store.get(key);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending) {
        return scan(from, to, limit, descending, Long.MAX_VALUE);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending, long valueBytes) {
        return store.scan(from, to, limit, descending, valueBytes);
    }

    @Override
    public void insert(byte[] key, byte[] value) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void put(byte[] key, byte[] value) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void delete(byte[] key) {
        throw new UnsupportedOperationException();
    }
}
