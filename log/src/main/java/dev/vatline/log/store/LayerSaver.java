package dev.vatline.log.store;

import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Position;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves one frozen layer, away from the loop. Its small rows become resident. Large ones become the checkpoint's own rows, and
 * so do whole spaces when the resident rows outgrow their memory. That is a <b>spill</b>.
 */
final class LayerSaver {
    /** Opening a replica merges them all. */
    private static final int MOST_RUNS = 8;

    private final LogTuning tuning;
    private final SlabPool pool;
    private final SavedRows before;
    private final BitSet spacesOnDisk;
    private final List<Cell> residentChanges = new ArrayList<>();
    private final List<Cell> writes = new ArrayList<>();
    private ResidentRows resident;
    private long residentChangeBytes;

    LayerSaver(SavedRows before, LogTuning tuning, SlabPool pool) {
        this.pool = pool;
        this.tuning = tuning;
        this.before = before;
        this.spacesOnDisk = (BitSet) before.mark.spaces().clone();
        this.resident = before.resident;
    }

    /** Blocks. */
    SavedRows save(Layer layer, Position position, Members members, Checkpoint checkpoint) {
        RowPage.Builder pages = new RowPage.Builder(pool, Math.max(resident.sizeBytes(), layer.packedBytes()));
        for (int space = 0; space < Store.SPACES; space++) {
            SortedRows old = resident.space(space);
            if (layer.hasSpace(space) || !old.isEmpty()) {
                resident = resident.with(space, old.with(layer.sorted(space), this::replace, pages));
            }
        }
        boolean isOverfull = resident.sizeBytes() > tuning.residentBytes();
        if (isOverfull) {
            spill();
        }
        Runs runs = before.mark.runs();
        if (isOverfull
                || runs.count() >= MOST_RUNS
                || runs.sizeBytes() + residentChangeBytes > 2 * resident.sizeBytes()) {
            residentChanges.clear();
            runs = runs.clear(writes).append(resident, writes);
        } else {
            runs = runs.append(residentChanges, writes);
        }
        Mark mark = new Mark(position, members, spacesOnDisk, runs);
        writes.addFirst(mark.toCell());
        checkpoint.write(writes);
        return new SavedRows(checkpoint, mark, resident);
    }

    /** Among resident rows, a fresh one is one that hides no row on disk. */
    private @Nullable Cell replace(@Nullable Cell old, Cell change) {
        boolean isAbsentOnDisk = old != null ? old.isFresh : change.isFresh || before.diskFor(change.space()) == null;
        if (!change.isDeletion() && PackedRow.sizeOf(change) <= tuning.largestResidentRowBytes()) {
            Cell row = change.withFreshness(isAbsentOnDisk);
            noteResidentChange(row);
            return row;
        }
        if (old != null) {
            noteResidentChange(change.deletion());
        }
        if (!change.isDeletion() || !isAbsentOnDisk) {
            writeToDisk(change);
        }
        return null;
    }

    /** Frees half of the memory, since all that stays must now be written again. */
    private void spill() {
        while (resident.sizeBytes() > tuning.residentBytes() / 2) {
            int space = resident.largestSpace();
            resident.space(space).forEach(this::writeToDisk);
            resident = resident.with(space, SortedRows.EMPTY);
        }
        writes.sort(null);
    }

    private void noteResidentChange(Cell change) {
        residentChanges.add(change);
        residentChangeBytes += PackedRow.sizeOf(change);
    }

    private void writeToDisk(Cell change) {
        writes.add(change);
        spacesOnDisk.set(change.space());
    }
}
