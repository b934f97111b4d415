package dev.vatline.log.store;

import dev.vatline.base.RowFetcher.Read;
import dev.vatline.base.Rows.Row;
import dev.vatline.log.LogTuning;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's rows as of its last checkpoint: some resident in memory, and the rest only on disk. */
public final class SavedRows {
    final @Nullable Checkpoint checkpoint;
    final Mark mark;
    final ResidentRows resident;
    final DiskKeys diskKeys;

    SavedRows(@Nullable Checkpoint checkpoint, Mark mark, ResidentRows resident, DiskKeys diskKeys) {
        this.checkpoint = checkpoint;
        this.mark = mark;
        this.resident = resident;
        this.diskKeys = diskKeys;
    }

    /** For a replica that has no checkpoint yet. */
    public static SavedRows none(Mark origin) {
        return new SavedRows(null, origin, ResidentRows.NONE, new DiskKeys());
    }

    /** Reads the resident rows. If a replica with a larger heap wrote too many, some stop being resident. Blocks. */
    public static SavedRows load(Checkpoint checkpoint, Mark mark, LogTuning tuning) {
        Mark current = mark;
        List<RowPage> pages = new ArrayList<>();
        long bytes = 0;
        try (Checkpoint.Cursor cursor = checkpoint.scanAll(new byte[] {(byte) ReplicaRows.OWN_SPACE})) {
            for (Row row = cursor.next(); row != null; row = cursor.next()) {
                pages.add(new RowPage(row.key(), row.value()));
                bytes += pages.getLast().sizeBytes();
                if (bytes > tuning.residentBytes()) {
                    current = Spill.of(pages, checkpoint, current, tuning);
                    pages.clear();
                    bytes = 0;
                }
            }
        }
        if (pages.size() != current.pages()) {
            throw new DamageException("the checkpoint has %d pages of resident rows, and should have %d"
                    .formatted(pages.size(), current.pages()));
        }
        return new SavedRows(checkpoint, current, ResidentRows.of(pages), new DiskKeys());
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
        byte[] value = diskKeys.get(probe, disk);
        return value == null ? null : new Cell(probe.detachedKey(), value, false);
    }

    /** Whether a read of the rows from this key on would need nothing from the disk. */
    boolean isAtHand(Cell from, Read read) {
        Checkpoint disk = diskFor(from.space());
        return disk == null
                || (read.to() == null && (resident.space(from.space()).find(from) != null || diskKeys.rulesOut(from)))
                || disk.isCached(read);
    }

    boolean hasSpace(int space) {
        return mark.spaces().get(space) || !resident.space(space).isEmpty();
    }
}
