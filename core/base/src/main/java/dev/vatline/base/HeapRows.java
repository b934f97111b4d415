package dev.vatline.base;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Rows that are never saved. */
public final class HeapRows implements Rows {
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

    public HeapRows(List<Row> first) {
        first.forEach(row -> rows.put(row.key(), row.value()));
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return rows.get(key);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending) {
        if (Arrays.compareUnsigned(from, to) >= 0) {
            return List.of();
        }
        NavigableMap<byte[], byte[]> range = rows.subMap(from, true, to, false);
        return (descending ? range.reversed() : range)
                .entrySet().stream()
                        .limit(limit)
                        .map(row -> new Row(row.getKey(), row.getValue()))
                        .toList();
    }

    @Override
    public void insert(byte[] key, byte[] value) {
        rows.put(key, value);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        rows.remove(key);
    }
}
