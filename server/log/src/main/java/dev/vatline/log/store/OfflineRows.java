package dev.vatline.log.store;

import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows outside any replica: a checkpoint, under changes that stay in memory until they are flushed. It blocks. */
public final class OfflineRows implements Rows, Checkpoint {
    private final @Nullable Checkpoint beneath;
    private final NavigableMap<byte[], Cell> changes = new TreeMap<>(Arrays::compareUnsigned);
    private long changedBytes;

    /** It closes the checkpoint with itself. */
    public OfflineRows(@Nullable Checkpoint beneath) {
        this.beneath = beneath;
    }

    /** Makes a replica's resident rows readable, which its checkpoint has in pages. */
    public void unpack(Mark mark) {
        CheckpointMigration.run(this, mark, Long.MAX_VALUE);
        if (beneath == null || mark.pages() == 0) {
            return;
        }
        try (Cursor pages = beneath.scanAll(new byte[] {(byte) ReplicaRows.OWN_SPACE})) {
            for (Row row = pages.next(); row != null; row = pages.next()) {
                RowPage page = new RowPage(row.key(), row.value());
                write(IntStream.range(0, page.count()).mapToObj(page::row).toList());
            }
        }
    }

    /** Applies a batch from a replica's log. */
    public void apply(List<byte[]> parts) {
        apply(parts, _ -> true);
    }

    /** The same, for some keys only. */
    public void apply(List<byte[]> parts, Predicate<byte[]> isWanted) {
        for (Batch.Reader reader = new Batch.Reader(parts); reader.hasNext(); ) {
            Cell cell = reader.next();
            byte[] key = cell.detachedKey();
            if (!isWanted.test(key)) {
                continue;
            }
            if (cell.isPatch) {
                BatchApplier.resolve(cell, new Cell(key, get(key), false), new Encoder());
            }
            change(key, cell.value());
        }
    }

    /** Writes the changes to the checkpoint, if they take more memory than this. */
    public void flushAbove(long bytes) {
        if (changedBytes > bytes) {
            Objects.requireNonNull(beneath).write(List.copyOf(changes.values()));
            changes.clear();
            changedBytes = 0;
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        Cell changed = changes.get(key);
        if (changed != null) {
            return changed.value();
        }
        return beneath == null ? null : beneath.get(key);
    }

    @Override
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending) {
        List<Row> rows = new ArrayList<>();
        try (Cursor cursor = scan(from, to, descending)) {
            for (Row row; rows.size() < limit && (row = cursor.next()) != null; ) {
                rows.add(row);
            }
        }
        return rows;
    }

    @Override
    public Cursor scan(byte[] from, byte[] to, boolean descending) {
        NavigableMap<byte[], Cell> range = changes.subMap(from, true, to, false);
        return merged(range, beneath == null ? null : beneath.scan(from, to, descending), descending);
    }

    @Override
    public Cursor scanAll(byte[] from) {
        return merged(changes.tailMap(from, true), beneath == null ? null : beneath.scanAll(from), false);
    }

    @Override
    public void insert(byte[] key, byte[] value) {
        change(key, value);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        change(key, value);
    }

    @Override
    public void delete(byte[] key) {
        change(key, null);
    }

    @Override
    public void write(List<? extends Change> written) {
        written.forEach(each -> change(each.key(), each.value()));
    }

    @Override
    public void close() {
        if (beneath != null) {
            beneath.close();
        }
    }

    private void change(byte[] key, byte @Nullable [] value) {
        changes.put(key, new Cell(key, value, false));
        changedBytes += Cell.HEAP_BYTES + key.length + (value == null ? 0L : value.length);
    }

    /** Nothing may be written while it is open. */
    private static Cursor merged(NavigableMap<byte[], Cell> changed, @Nullable Cursor stored, boolean descending) {
        Merge merge = new Merge(descending);
        merge.add((descending ? changed.descendingMap() : changed).values().iterator());
        if (stored != null) {
            merge.add(stored);
        }
        return new Cursor() {
            @Override
            public @Nullable Row next() {
                Cell row = merge.nextRow();
                return row == null ? null : new Row(row.key(), Objects.requireNonNull(row.value()));
            }

            @Override
            public void close() {
                if (stored != null) {
                    stored.close();
                }
            }
        };
    }
}
