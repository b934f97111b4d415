package dev.vatline.log.store;

import dev.vatline.base.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Does to a store what a {@link BatchWriter} did to its leader's. */
final class BatchApplier {
    private final ReplicaRows store;

    private final Encoder patched = new Encoder();

    BatchApplier(ReplicaRows store) {
        this.store = store;
    }

    /** Turns a patch into the whole row that it makes of the old one. */
    static void resolve(Cell patch, @Nullable Cell old, Encoder spare) {
        if (old == null || old.isDeletion()) {
            throw new DamageException("the log changes a row that the checkpoint lacks");
        }
        Patch.apply(old, patch, spare.clear());
        patch.setValue(spare);
        patch.isPatch = false;
    }

    private void apply(Cell change) {
        if (change.isPatch) {
            Cell recent = store.findRecent(change);
            if (recent != null && recent.isOverwritable() && Patch.applyInPlace(recent, change)) {
                return;
            }
            resolve(change, recent != null ? recent : store.find(change), patched);
        }
        store.write(change);
    }

    void apply(List<byte[]> parts) {
        Cell[] cells = new Cell[Layer.PREFETCHED_CELLS];
        for (Batch.Reader reader = new Batch.Reader(parts); reader.hasNext(); ) {
            int count = reader.next(cells);
            store.prefetch(cells, count);
            for (int index = 0; index < count; index++) {
                apply(cells[index]);
            }
        }
    }
}
