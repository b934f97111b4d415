package dev.vatline.simulator.fuzz;

import dev.vatline.base.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Rows with no log beneath them. */
public final class HeapRows implements Rows {
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

    public HeapRows(List<Row> first) {
        first.forEach(row -> put(row.key(), row.value()));
    }

    @Override
    public byte[] get(byte[] key) {
        return rows.get(key);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending) {
        if (Arrays.compareUnsigned(from, to) >= 0) {
            return List.of();
        }
        NavigableMap<byte[], byte[]> range = rows.subMap(from, true, to, false);
        return (descending ? range.descendingMap() : range)
                .entrySet().stream()
                        .limit(limit)
                        .map(entry -> new Row(entry.getKey(), entry.getValue()))
                        .toList();
    }

    @Override
    public void insert(byte[] key, byte[] value) {
        if (rows.put(key, value) != null) {
            throw new AssertionError("a key that was present was inserted");
        }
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
