package dev.vatline.log.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a leader's undecided batches have replaced in the layer being written. With these a leader that must start over takes
 * back just those batches, where it would otherwise apply all of its log since the checkpoint again. They are only in memory,
 * and noting them reads no disk. See journal/design/starting-over.md.
 */
public final class ReplacedRows {
    /** Past this it gives up on the batches so far, and a leader that stops soon after goes back to its checkpoint. */
    private static final int MOST_BYTES = 16 << 20;

    private static final int PART_BYTES = 1 << 20;
    private static final byte[] NO_BYTES = {};

    /** @param index of the batch's last entry */
    private record Sealed(long index, List<byte[]> parts, long bytes) {}

    private final ReplicaRows store;
    private final ArrayDeque<Sealed> sealed = new ArrayDeque<>();

    /** A patch stands for a row that the layer did not have. */
    private final Batch open = new Batch(PART_BYTES);

    /** Taking all of them back gives the rows at this index. */
    private long baseIndex;

    private long decidedIndex;
    private long sealedBytes;
    private boolean hasGivenUp;

    /** The store must have exactly the batches up to the index. */
    ReplacedRows(ReplicaRows store, long index) {
        this.store = store;
        baseIndex = index;
    }

    /** Comes before a write. {@code old} is what the layer has, and need not be looked up for an insertion. */
    void note(Cell change, @Nullable Cell old) {
        hasGivenUp |= sealedBytes + open.bytes() + (old == null ? 0 : old.valueLength()) > MOST_BYTES;
        if (hasGivenUp) {
            return;
        }
        Cell before = old != null ? old : change.deletion();
        if (old == null && !change.isFresh) {
            before.setValue(NO_BYTES, 0, 0);
            before.isPatch = true;
        }
        open.add(before);
    }

    /** Ends a batch, and forgets those that have committed and are decided. */
    public void seal(long index, long decided) {
        decidedIndex = decided;
        if (hasGivenUp) {
            beginAt(index);
            return;
        }
        long bytes = open.bytes();
        sealed.add(new Sealed(index, open.finish(), bytes));
        sealedBytes += bytes;
        while (!sealed.isEmpty() && sealed.element().index <= decided) {
            Sealed forgotten = sealed.remove();
            baseIndex = forgotten.index;
            sealedBytes -= forgotten.bytes;
        }
    }

    /** Forgets all, as it must when the layer is frozen. The store must have exactly the batches up to the index. */
    public void beginAt(long index) {
        var _ = open.finish();
        sealed.clear();
        sealedBytes = 0;
        baseIndex = index;
        hasGivenUp = false;
    }

    /** Takes the batches back, and returns the index that the store is then at. It does nothing if it lacks one that may not last. */
    OptionalLong putBack() {
        if (hasGivenUp || baseIndex > decidedIndex) {
            return OptionalLong.empty();
        }
        putBack(open.finish());
        sealed.reversed().forEach(batch -> putBack(batch.parts));
        return OptionalLong.of(baseIndex);
    }

    private void putBack(List<byte[]> parts) {
        List<Cell> cells = new ArrayList<>();
        for (Batch.Reader reader = new Batch.Reader(parts); reader.hasNext(); ) {
            cells.add(reader.next());
        }
        for (Cell before : cells.reversed()) {
            store.write(before.isPatch ? beneath(before) : before);
        }
    }

    private Cell beneath(Cell probe) {
        Cell row = store.findBeneath(probe);
        return new Cell(probe.detachedKey(), row == null ? null : row.value(), false);
    }
}
