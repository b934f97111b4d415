package dev.vatline.kernel.rig;

import dev.vatline.base.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Rows that can lose their uncommitted writes, and that hold the kernel to its side of the contract. */
public final class MemoryRows implements Rows {
    private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final Deque<Row> undo = new ArrayDeque<>();
    private long writes;
    private long reads;
    private long readBytes;
    private long inserts;
    private long writtenBytes;

    @Override
    public byte[] get(byte[] key) {
        reads++;
        byte[] value = rows.get(key);
        readBytes += value == null ? 0 : value.length;
        return value;
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending) {
        if (Arrays.compareUnsigned(from, to) >= 0) {
            return List.of();
        }
        NavigableMap<byte[], byte[]> range = rows.subMap(from, true, to, false);
        List<Row> found = new ArrayList<>();
        for (var entry : (descending ? range.descendingMap() : range).entrySet()) {
            if (found.size() == limit) {
                break;
            }
            if (entry.getKey()[0] != from[0]) {
                throw new AssertionError("a scan from " + HexFormat.of().formatHex(from) + " left its space");
            }
            found.add(new Row(entry.getKey(), entry.getValue()));
        }
        reads += found.size();
        return found;
    }

    @Override
    public void insert(byte[] key, byte[] value) {
        if (rows.containsKey(key)) {
            throw new AssertionError(
                    "inserted a key that is present: " + HexFormat.of().formatHex(key));
        }
        inserts++;
        put(key, value);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        writes++;
        writtenBytes += value.length;
        undo.add(new Row(key, rows.put(key, value)));
    }

    @Override
    public void delete(byte[] key) {
        writes++;
        undo.add(new Row(key, rows.remove(key)));
    }

    /** How many rows have been asked for or scanned. */
    public long reads() {
        return reads;
    }

    /** The size of all values that have been asked for by their keys. */
    public long readBytes() {
        return readBytes;
    }

    /** How many writes there have been, less those that were lost. */
    public long writes() {
        return writes;
    }

    /** How many writes were of a key that was known to be absent. */
    public long inserts() {
        return inserts;
    }

    /** The size of all values that have been written. */
    public long writtenBytes() {
        return writtenBytes;
    }

    void commit(long upToWrite) {
        while (writes - undo.size() < upToWrite) {
            undo.removeFirst();
        }
    }

    void loseUncommitted() {
        for (; !undo.isEmpty(); writes--) {
            Row before = undo.removeLast();
            rows.compute(before.key(), (_, _) -> before.value());
        }
    }

    public MemoryRows copy() {
        MemoryRows copy = new MemoryRows();
        copy.rows.putAll(rows);
        return copy;
    }

    public List<Row> all() {
        return rows.entrySet().stream()
                .map(entry -> new Row(entry.getKey(), entry.getValue()))
                .toList();
    }
}
