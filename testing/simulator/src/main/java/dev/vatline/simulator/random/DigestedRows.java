package dev.vatline.simulator.random;

import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Restored;
import dev.vatline.node.migration.GroupMigrator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares recovered state with live state. It saves a digest of all the live rows with every write, so whoever leads
 * next must find rows that match the digest among them, whatever logs, checkpoints and snapshots they came through.
 */
final class DigestedRows implements Rows {
    private static final byte[] DIGEST_KEY = {Recorder.SPACE + 1};
    /** No open kernel writes this row, nor that of the migrations' progress. */
    private static final byte[] RESTORED_KEY = Restored.row(0).key();

    private static final int MOST_ROWS = 1_000_000;

    private final Rows rows;
    private long digest;

    DigestedRows(int kernel, Rows rows) {
        this.rows = rows;
        byte[] end = new byte[64];
        Arrays.fill(end, (byte) 0xFF);
        for (byte space = 0; space <= Recorder.SPACE; space++) {
            end[0] = space;
            List<Row> found = rows.scan(new byte[] {space}, end.clone(), MOST_ROWS, false);
            if (found.size() == MOST_ROWS) {
                throw new AssertionError("kernel " + kernel + " has a million rows or more in space " + space);
            }
            for (Row row : found) {
                digest += hash(row.key(), row.value());
            }
        }
        byte[] saved = rows.get(DIGEST_KEY);
        if (digest != (saved == null ? 0 : ByteBuffer.wrap(saved).getLong())) {
            throw new AssertionError("kernel " + kernel + " recovered rows that no leader had");
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return rows.get(key);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending) {
        return rows.scan(from, to, limit, descending);
    }

    @Override
    public void insert(byte[] key, byte[] value) {
        change(key, value);
        rows.insert(key, value);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        change(key, value);
        rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        change(key, null);
        rows.delete(key);
    }

    @Override
    public void writeLent(byte[] key, @Nullable Encoder value, boolean isInsert) {
        byte[] bytes = value == null ? null : value.finish();
        change(key, bytes);
        rows.writeLent(key, bytes == null ? null : new Encoder().raw(bytes, 0, bytes.length), isInsert);
    }

    private void change(byte[] key, byte @Nullable [] value) {
        digest += hash(key, value) - hash(key, rows.get(key));
        rows.put(DIGEST_KEY, ByteBuffer.allocate(Long.BYTES).putLong(digest).array());
    }

    private static long hash(byte[] key, byte @Nullable [] value) {
        return value == null || Arrays.equals(key, RESTORED_KEY) || GroupMigrator.isProgress(key)
                ? 0
                : (2L * Arrays.hashCode(key) + 1) * (Arrays.hashCode(value) + (1L << 32));
    }
}
