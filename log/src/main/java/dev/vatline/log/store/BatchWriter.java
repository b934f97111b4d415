package dev.vatline.log.store;

import dev.vatline.base.Encoder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a leader's writes to its store and to its next batch. It holds a few back, so that they {@linkplain Layer#prefetch
 * wait for memory together}. Only {@link #store} shows them all.
 */
public final class BatchWriter {
    /** A larger value is seldom written twice, since a kernel stores its large arrays apart. */
    private static final int LARGEST_PATCHED_BYTES = 16 << 10;

    private final Store store;
    private final Batch batch;
    private final Encoder scratch = new Encoder();
    private final @Nullable Cell[] held = new Cell[Layer.PREFETCHED_CELLS];
    private int count;

    public BatchWriter(Store store, int partBytes) {
        this.store = store;
        this.batch = new Batch(partBytes);
    }

    /** Writes a row, or deletes it if the value is null. */
    public void write(byte[] key, byte @Nullable [] value, boolean isInsert) {
        if (value != null && (key[0] & 0xFF) == Store.OWN_SPACE) {
            throw new IllegalArgumentException("space " + Store.OWN_SPACE + " is reserved");
        }
        held[count++] = new Cell(key, value, isInsert);
        if (count == held.length) {
            writeHeld();
        }
    }

    /** The store, with every write so far. */
    public Store store() {
        writeHeld();
        return store;
    }

    /** The size of the batch so far. */
    public long bytes() {
        writeHeld();
        return batch.bytes();
    }

    /** As {@link Batch#finish}. */
    public List<byte[]> finish() {
        writeHeld();
        return batch.finish();
    }

    @SuppressWarnings("NullAway") // The first cells are there.
    private void writeHeld() {
        if (count > 0) {
            store.prefetch(held, count);
            for (int index = 0; index < count; index++) {
                batch.add(shortestForm(held[index]));
                store.write(held[index]);
            }
            Arrays.fill(held, 0, count, null);
            count = 0;
        }
    }

    /** Only a row that was written lately is patched, so followers nearly always have it in memory too. */
    private Cell shortestForm(Cell change) {
        if (change.isFresh || change.isDeletion() || change.valueLength() > LARGEST_PATCHED_BYTES) {
            return change;
        }
        Cell old = store.findRecent(change);
        if (old == null || old.isDeletion()) {
            return change;
        }
        Patch.write(old, change, scratch.clear());
        if (scratch.size() >= change.valueLength()) {
            return change;
        }
        Cell patch = change.deletion();
        patch.setValue(scratch);
        patch.isPatch = true;
        return patch;
    }
}
