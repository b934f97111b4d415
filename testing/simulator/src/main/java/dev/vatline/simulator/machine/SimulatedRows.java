package dev.vatline.simulator.machine;

import dev.vatline.base.Rows.Row;
import dev.vatline.log.store.Checkpoint;
import dev.vatline.log.store.DamageException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint's contents. Like RocksDB, it writes all or nothing, and notices damage only when it is read. If its list of
 * tables loses its end, it is as it was before the last write, and opening it deletes that write's table.
 */
final class SimulatedRows implements Inode {
    private static final byte[] DAMAGED = "<a damaged value>".getBytes(StandardCharsets.UTF_8);
    private static final byte[] UNREADABLE = "<a value in a bad sector>".getBytes(StandardCharsets.UTF_8);

    /** What the last write replaced. Null stands for no row. */
    private final NavigableMap<byte[], byte @Nullable []> replaced = new TreeMap<>(Arrays::compareUnsigned);

    private NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private int readers;
    private boolean isOpen;
    private long bytes;
    private long unlistedBytes;

    byte @Nullable [] get(byte[] key) {
        byte[] value = rows.get(key);
        return value == null ? null : checked(value);
    }

    Checkpoint.Cursor cursor(UnaryOperator<NavigableMap<byte[], byte[]>> range) {
        Iterator<Map.Entry<byte[], byte[]>> entries =
                range.apply(rows).entrySet().iterator();
        readers++;
        return new Checkpoint.Cursor() {
            @Override
            public @Nullable Row next() {
                if (!entries.hasNext()) {
                    return null;
                }
                Map.Entry<byte[], byte[]> entry = entries.next();
                return new Row(entry.getKey(), checked(entry.getValue()));
            }

            @Override
            public void close() {
                readers--;
            }
        };
    }

    /** Forgets the cursors of a process that has died. */
    void reopen() {
        readers = 0;
        isOpen = true;
        unlistedBytes = 0;
    }

    boolean hasUnlistedTables() {
        return unlistedBytes > 0;
    }

    /** Checks no checksums. */
    void readThrough() {
        if (rows.values().stream().anyMatch(value -> Arrays.equals(value, UNREADABLE))) {
            throw SimulatedDisk.unreadable();
        }
    }

    void spoilAll() {
        rows = new TreeMap<>(rows);
        List.copyOf(rows.keySet()).forEach(key -> set(key, DAMAGED));
    }

    boolean hasReaders() {
        return readers > 0;
    }

    void write(List<? extends Checkpoint.Change> changes) {
        if (hasReaders()) {
            rows = new TreeMap<>(rows);
        }
        replaced.clear();
        byte[] previous = null;
        for (Checkpoint.Change change : changes) {
            if (previous != null && Arrays.compareUnsigned(previous, change.key()) >= 0) {
                throw new IllegalArgumentException("a checkpoint's keys must ascend");
            }
            previous = change.key();
            replaced.put(previous, set(previous, change.value()));
        }
    }

    @Override
    public void losePower(RandomGenerator random) {
        isOpen = false;
    }

    @Override
    public boolean hidesDamage() {
        return rows.values().stream()
                .anyMatch(value -> Arrays.equals(value, DAMAGED) || Arrays.equals(value, UNREADABLE));
    }

    @Override
    public boolean corrupt(RandomGenerator random) {
        if (rows.isEmpty()) {
            return false;
        }
        int kind = random.nextInt(3);
        // Only between two openings. While it is open, it has its list in memory.
        if (kind == 0 && !isOpen && !replaced.isEmpty()) {
            rows = new TreeMap<>(rows);
            unlistedBytes = bytes;
            replaced.forEach(this::set);
            replaced.clear();
        } else {
            set(List.copyOf(rows.keySet()).get(random.nextInt(rows.size())), kind == 1 ? UNREADABLE : DAMAGED);
        }
        return true;
    }

    @Override
    public SimulatedRows copy() {
        SimulatedRows copy = new SimulatedRows();
        copy.rows.putAll(rows);
        copy.replaced.putAll(replaced);
        copy.bytes = bytes;
        copy.unlistedBytes = unlistedBytes;
        return copy;
    }

    @Override
    public long bytes() {
        return bytes + unlistedBytes;
    }

    static long bytes(byte[] key, byte @Nullable [] value) {
        return value == null ? 0 : key.length + (long) value.length;
    }

    /** Returns the old value. */
    private byte @Nullable [] set(byte[] key, byte @Nullable [] value) {
        byte[] old = value == null ? rows.remove(key) : rows.put(key, value);
        bytes += bytes(key, value) - bytes(key, old);
        return old;
    }

    private static byte[] checked(byte[] value) {
        if (Arrays.equals(value, DAMAGED)) {
            throw new DamageException("a block of the checkpoint has the wrong checksum");
        }
        if (Arrays.equals(value, UNREADABLE)) {
            throw SimulatedDisk.unreadable();
        }
        return value;
    }
}
