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

/** A checkpoint's contents. Like RocksDB, it writes all or nothing, and notices damage only when it is read. */
final class SimulatedRows implements Inode {
    private static final byte[] DAMAGED = "<a damaged value>".getBytes(StandardCharsets.UTF_8);

    private NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private int readers;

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
    }

    boolean hasReaders() {
        return readers > 0;
    }

    void write(List<? extends Checkpoint.Change> changes) {
        if (hasReaders()) {
            rows = new TreeMap<>(rows);
        }
        byte[] previous = null;
        for (Checkpoint.Change change : changes) {
            if (previous != null && Arrays.compareUnsigned(previous, change.key()) >= 0) {
                throw new IllegalArgumentException("a checkpoint's keys must ascend");
            }
            previous = change.key();
            rows.compute(previous, (_, _) -> change.value());
        }
    }

    @Override
    public void losePower(RandomGenerator random) {}

    @Override
    public boolean hidesDamage() {
        return rows.values().stream().anyMatch(value -> Arrays.equals(value, DAMAGED));
    }

    @Override
    public boolean corrupt(RandomGenerator random) {
        if (rows.isEmpty()) {
            return false;
        }
        rows.put(List.copyOf(rows.keySet()).get(random.nextInt(rows.size())), DAMAGED);
        return true;
    }

    @Override
    public SimulatedRows copy() {
        SimulatedRows copy = new SimulatedRows();
        copy.rows.putAll(rows);
        return copy;
    }

    @Override
    public long bytes() {
        return rows.entrySet().stream()
                .mapToLong(row -> row.getKey().length + (long) row.getValue().length)
                .sum();
    }

    private static byte[] checked(byte[] value) {
        if (Arrays.equals(value, DAMAGED)) {
            throw new DamageException("a block of the checkpoint has the wrong checksum");
        }
        return value;
    }
}
