package dev.vatline.simulator.random;

import dev.vatline.base.Rows;
import dev.vatline.kernel.Kernel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A kernel's rows, which fail any piece of its work that reads too many of them. See journal/design/bounded-steps.md. */
final class StepBudget implements Rows {
    static final int ROWS = 2_500;

    private static final List<String> STEPS = List.of("work", "seal", "receive", "receiveEarly", "receiveFromClient");

    private final Rows rows;
    private long reads;

    StepBudget(Rows rows) {
        this.rows = rows;
    }

    /** The kernel must have been opened on these rows. */
    Kernel around(Kernel kernel) {
        return Interposed.during(Kernel.class, kernel, STEPS, () -> reads = 0, () -> {
            if (reads > ROWS) {
                throw new AssertionError("one step of a kernel read " + reads + " rows");
            }
        });
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        reads++;
        return rows.get(key);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending) {
        return counted(rows.scan(from, to, limit, descending));
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending, long valueBytes) {
        return counted(rows.scan(from, to, limit, descending, valueBytes));
    }

    @Override
    public List<byte[]> keys(byte[] from, byte[] to, int limit) {
        return counted(rows.keys(from, to, limit));
    }

    @Override
    public void insert(byte[] key, byte[] value) {
        rows.insert(key, value);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        rows.delete(key);
    }

    private <T> List<T> counted(List<T> found) {
        reads += found.size();
        return found;
    }
}
