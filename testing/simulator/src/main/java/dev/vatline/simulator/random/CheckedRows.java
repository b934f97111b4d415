package dev.vatline.simulator.random;

import dev.vatline.base.HeapRows;
import dev.vatline.base.Rows;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.host.SealCheck;
import dev.vatline.kernel.store.Space;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A kernel's rows, which must pass a {@link SealCheck} after every seal. That reads a copy in the heap, which is far quicker. */
final class CheckedRows implements Rows {
    private final int id;
    private final Rows rows;
    private final Rows copy = new HeapRows(List.of());
    private final Set<Space> changed = EnumSet.allOf(Space.class);

    CheckedRows(int id, Rows rows) {
        this.id = id;
        this.rows = rows;
        for (Space space : Space.values()) {
            space.rowsIn(rows).forEach(row -> copy.insert(row.key(), row.value()));
        }
    }

    /** The kernel must have been opened on these rows. */
    Kernel around(Kernel kernel) {
        return Interposed.after(Kernel.class, kernel, "seal", _ -> {
            List<String> problems = SealCheck.problems(id, copy, changed);
            if (!problems.isEmpty()) {
                throw new AssertionError("kernel " + id + " sealed rows that break an invariant: " + problems);
            }
            changed.clear();
        });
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
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending, long valueBytes) {
        return rows.scan(from, to, limit, descending, valueBytes);
    }

    @Override
    public List<byte[]> keys(byte[] from, byte[] to, int limit) {
        return rows.keys(from, to, limit);
    }

    @Override
    public void insert(byte[] key, byte[] value) {
        note(key, value);
        rows.insert(key, value);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        note(key, value);
        rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
        note(key, null);
        rows.delete(key);
    }

    private void note(byte[] key, byte @Nullable [] value) {
        changed.add(Space.of(key));
        if (value == null) {
            copy.delete(key);
        } else {
            copy.put(key.clone(), value.clone());
        }
    }
}
