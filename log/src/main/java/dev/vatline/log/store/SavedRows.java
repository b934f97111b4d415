package dev.vatline.log.store;

import dev.vatline.log.LogTuning;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's rows as of its last checkpoint: some resident in memory, and the rest only on disk. */
public final class SavedRows {
    final @Nullable Checkpoint checkpoint;
    final Mark mark;
    final ResidentRows resident;

    SavedRows(@Nullable Checkpoint checkpoint, Mark mark, ResidentRows resident) {
        this.checkpoint = checkpoint;
        this.mark = mark;
        this.resident = resident;
    }

    /** For a replica that has no checkpoint yet. */
    public static SavedRows none(Mark origin) {
        return new SavedRows(null, origin, ResidentRows.NONE);
    }

    /** Reads the resident rows. If a replica with a larger heap wrote too many, they all stop being resident. Blocks. */
    public static SavedRows load(Checkpoint checkpoint, Mark mark, LogTuning tuning) {
        ResidentRows resident =
                mark.runs().isSpilling() ? null : readResident(checkpoint, mark, tuning.residentBytes());
        return resident != null
                ? new SavedRows(checkpoint, mark, resident)
                : new SavedRows(checkpoint, spill(checkpoint, mark, tuning.overlayBytes()), ResidentRows.NONE);
    }

    /** The checkpoint, if a space may have rows there that are not resident. */
    @Nullable
    Checkpoint diskFor(int space) {
        return mark.spaces().get(space) ? checkpoint : null;
    }

    @Nullable
    Cell find(Cell probe) {
        Cell row = resident.space(probe.space()).find(probe);
        Checkpoint disk = diskFor(probe.space());
        if (row != null || disk == null) {
            return row;
        }
        byte[] key = probe.detachedKey();
        return new Cell(key, disk.get(key), false);
    }

    boolean hasSpace(int space) {
        return mark.spaces().get(space) || !resident.space(space).isEmpty();
    }

    /** Null if they do not fit. */
    private static @Nullable ResidentRows readResident(Checkpoint checkpoint, Mark mark, long mostBytes) {
        ResidentRows resident = ResidentRows.NONE;
        Merge rows = mark.runs().read(checkpoint);
        RowPage.Builder pages = new RowPage.Builder(new SlabPool(), mark.runs().sizeBytes() / 2);
        long bytes = 0;
        for (Cell row = rows.nextRow(); row != null; ) {
            int space = row.space();
            for (; row != null && row.space() == space; row = rows.nextRow()) {
                bytes += PackedRow.sizeOf(row);
                if (bytes > mostBytes) {
                    return null;
                }
                pages.add(row);
            }
            resident = resident.with(space, new SortedRows(pages.finish()));
        }
        return resident;
    }

    /** The runs stay until the last write, and the first says that this must be finished, so a crash does no harm. */
    private static Mark spill(Checkpoint checkpoint, Mark mark, long stepBytes) {
        checkpoint.write(
                List.of(mark.with(mark.spaces(), mark.runs().spilling()).toCell()));
        BitSet spaces = (BitSet) mark.spaces().clone();
        Merge rows = mark.runs().read(checkpoint);
        for (Cell row = rows.nextRow(); row != null; ) {
            List<Cell> step = new ArrayList<>();
            for (long bytes = 0; row != null && bytes < stepBytes; row = rows.nextRow()) {
                step.add(row);
                spaces.set(row.space());
                bytes += Cell.HEAP_BYTES + PackedRow.sizeOf(row);
            }
            checkpoint.write(step);
        }
        List<Cell> writes = new ArrayList<>();
        Mark spilled = mark.with(spaces, mark.runs().clear(writes));
        writes.addFirst(spilled.toCell());
        checkpoint.write(writes);
        return spilled;
    }
}
