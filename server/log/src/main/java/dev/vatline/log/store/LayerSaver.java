package dev.vatline.log.store;

import dev.vatline.log.LogTuning;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Saves one frozen layer, away from the loop. Its small rows become resident. Large ones become the checkpoint's own rows. So do
 * those that {@linkplain Scatter scatter}, and whole spaces when the resident rows outgrow their memory. That is a {@link Spill}.
 */
final class LayerSaver {
    /** New rows may scatter over one part in this many of the memory for resident rows. */
    private static final int SCATTERED_SHARE = 16;

    private final Layer layer;
    private final Checkpoint checkpoint;
    private final LogTuning tuning;
    private final PageBuilder pages = new PageBuilder();

    /** For each space, the changes to rows that are not resident. */
    private final SortedMap<Integer, List<Cell>> diskChanges = new TreeMap<>();

    /** What the checkpoint holds now. */
    private SavedRows before;

    private ResidentRows resident;

    LayerSaver(Layer layer, SavedRows before, Checkpoint checkpoint, LogTuning tuning) {
        this.layer = layer;
        this.checkpoint = checkpoint;
        this.tuning = tuning;
        this.before = before;
        this.resident = before.resident;
    }

    /** Blocks. */
    SavedRows save(LogPosition position, Members members) {
        for (int space = 0; space < ReplicaRows.SPACES; space++) {
            if (layer.hasSpace(space)) {
                merge(space, tuning.largestResidentRowBytes());
            }
        }
        while (resident.sizeBytes() > tuning.residentBytes()) {
            spill(resident.largestSpace());
        }
        BitSet spacesOnDisk = (BitSet) before.mark.spaces().clone();
        List<Cell> writes = new ArrayList<>();
        diskChanges.forEach((space, changes) -> {
            if (writes.addAll(changes)) {
                spacesOnDisk.set(space);
            }
        });
        writes.forEach(before.diskKeys::add);
        for (int space = 0; space < ReplicaRows.SPACES; space++) {
            resident.space(space).addWritesSince(before.resident.space(space), writes);
        }
        Mark mark = new Mark(position, members, spacesOnDisk, resident.pageCount());
        writes.addFirst(mark.toCell());
        checkpoint.write(writes);
        before.diskKeys.readMore(checkpoint, tuning);
        return new SavedRows(checkpoint, mark, resident, before.diskKeys);
    }

    private void merge(int space, int largestResidentBytes) {
        List<Cell> toDisk = new ArrayList<>();
        diskChanges.put(space, toDisk);
        SortedRows earlier = before.resident.space(space);
        List<Cell> changes = Arrays.asList(layer.sorted(space));
        BitSet scattered = Scatter.among(changes, earlier, tuning.residentBytes() / SCATTERED_SHARE);
        List<Cell> toPages = new ArrayList<>(changes.size());
        for (int index = 0; index < changes.size(); index++) {
            Cell change = changes.get(index);
            if (scattered.get(index)) {
                // It is read several times more, and copies that lie in order miss the cache less.
                replace(null, change.detached(), 0, toDisk);
            } else {
                toPages.add(change);
            }
        }
        SortedRows rows =
                earlier.with(toPages, (old, change) -> replace(old, change, largestResidentBytes, toDisk), pages);
        toDisk.sort(null);
        resident = resident.with(space, rows);
    }

    /** Among resident rows, a fresh one is one that hides no row on disk. */
    private @Nullable Cell replace(@Nullable Cell old, Cell change, int largestResidentBytes, List<Cell> toDisk) {
        boolean isAbsentOnDisk = old != null ? old.isFresh : change.isFresh || before.diskFor(change.space()) == null;
        if (!change.isDeletion() && PackedRow.sizeOf(change) <= largestResidentBytes) {
            return change.withFreshness(isAbsentOnDisk);
        }
        if (!change.isDeletion() || !isAbsentOnDisk) {
            toDisk.add(change);
        }
        return null;
    }

    /** The space's earlier rows go to the disk at once, and its changes go with the rest of the layer. */
    private void spill(int space) {
        resident = resident.with(space, SortedRows.EMPTY);
        before.resident.space(space).forEach(before.diskKeys::add);
        Mark mark = Spill.of(before.resident.space(space).pages(), checkpoint, before.mark, tuning);
        before = new SavedRows(checkpoint, mark, before.resident.with(space, SortedRows.EMPTY), before.diskKeys);
        merge(space, 0);
    }
}
