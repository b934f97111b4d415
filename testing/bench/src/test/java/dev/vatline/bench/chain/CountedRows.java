package dev.vatline.bench.chain;

import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Space;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A kernel's rows, which count the reads and writes of each space. */
final class CountedRows implements Rows {
    final long[] reads = new long[Space.CODES];
    final long[] writes = new long[Space.CODES];
    final long[] bytes = new long[Space.CODES];
    private final Rows rows;

    CountedRows(Rows rows) {
        this.rows = rows;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        reads[key[0]]++;
        return rows.get(key);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending) {
        return scan(from, to, limit, descending, Long.MAX_VALUE);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending, long valueBytes) {
        reads[from[0]]++;
        return rows.scan(from, to, limit, descending, valueBytes);
    }

    @Override
    public void insert(byte[] key, byte[] value) {
        count(key, value.length);
        rows.insert(key, value);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        count(key, value.length);
        rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        count(key, 0);
        rows.delete(key);
    }

    @Override
    public void writeLent(byte[] key, @Nullable Encoder value, boolean isInsert) {
        count(key, value == null ? 0 : value.size());
        rows.writeLent(key, value, isInsert);
    }

    private void count(byte[] key, int valueBytes) {
        writes[key[0]]++;
        bytes[key[0]] += key.length + valueBytes;
    }
}
