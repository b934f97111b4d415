package dev.vatline.log.store;

import dev.vatline.base.Rows.Row;
import dev.vatline.log.LogTuning;
import dev.vatline.log.file.Scope;
import dev.vatline.log.raft.Members;
import dev.vatline.log.raft.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's rows, in up to three layers: the one being written, a frozen one on its way to the checkpoint, and the
 * checkpoint. A leader writes here before its batches commit, so a frozen layer is saved only once they have.
 */
public final class Store {
    /** What an entry costs to keep and to replay, counted as bytes of log. */
    private static final int ENTRY_BYTES = 512;

    /** Deleted rows leave the disk within about this time, also when little else is written. */
    private static final long DELETION_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long TIDY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Frozen(Layer layer, Mark mark) {}

    private final Scope scope;
    private final Supplier<Checkpoint> opener;
    private final LogTuning tuning;
    private final RandomGenerator random;
    private final Runnable onSaved;
    private final Gaps gaps = new Gaps();
    private final Tails tails;
    private Layer active = new Layer();
    private @Nullable Frozen frozen;
    private @Nullable Checkpoint checkpoint;
    private Mark mark;
    private double dueShare;
    private long loggedBytes;
    private long frozenNanos;
    private long tidiedNanos;
    private boolean isSaving;

    /** @param opener makes the checkpoint when it is first needed, if there is none; it may block */
    public Store(
            Scope scope,
            @Nullable Checkpoint checkpoint,
            Mark mark,
            Supplier<Checkpoint> opener,
            LogTuning tuning,
            RandomGenerator random,
            Runnable onSaved) {
        this.scope = scope;
        this.checkpoint = checkpoint;
        this.mark = mark;
        this.opener = opener;
        this.tuning = tuning;
        this.random = random;
        this.dueShare = drawDueShare();
        this.onSaved = onSaved;
        this.tails = new Tails(tuning.overlayBytes(), this::writeToLayer);
        this.frozenNanos = scope.nowNanos();
        this.tidiedNanos = frozenNanos;
    }

    public @Nullable Checkpoint checkpoint() {
        return checkpoint;
    }

    /** The last entry that the checkpoint is known to hold. */
    public long checkpointIndex() {
        return mark.position().index();
    }

    public byte @Nullable [] get(byte[] key) {
        Cell probe = new Cell(key);
        Cell cell = tails.find(key);
        if (cell == null) {
            cell = active.find(probe);
        }
        if (cell == null && frozen != null) {
            cell = frozen.layer.find(probe);
        }
        if (cell != null) {
            return cell.value;
        }
        return checkpoint != null && mark.spaces().get(probe.space()) ? checkpoint.get(key) : null;
    }

    /** Once the values have come to {@code valueBytes}, further rows have empty ones. */
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending, long valueBytes) {
        tails.settle(from[0] & 0xFF);
        byte[] start = gaps.skip(from);
        if (limit <= 0 || start[0] != from[0] || Arrays.compareUnsigned(start, to) >= 0) {
            return List.of();
        }
        byte[] end = to[0] == from[0] ? to : new byte[] {(byte) (from[0] + 1)};
        List<Row> rows = merge(start, end, limit, descending, valueBytes);
        if (!descending) {
            gaps.found(from, rows.isEmpty() ? end : rows.getFirst().key());
        }
        return rows;
    }

    /** Writes a row, or deletes it if the value is null. */
    public void write(byte[] key, byte @Nullable [] value, boolean isInsert) {
        tails.write(key, value, isInsert);
    }

    public View view() {
        tails.settle();
        return new View(scope, active, frozen == null ? null : frozen.layer, checkpoint);
    }

    public void tick() {
        if (scope.nowNanos() - tidiedNanos >= TIDY_NANOS) {
            tidiedNanos = scope.nowNanos();
            tails.settle();
            if (checkpoint != null) {
                checkpoint.tidy();
            }
        }
    }

    /** Counts an entry toward the next checkpoint. */
    public void logged(int payloadBytes) {
        loggedBytes += Math.max(ENTRY_BYTES, payloadBytes);
    }

    public boolean shouldFreeze() {
        return frozen == null
                && (isLayerPast(dueShare)
                        || (checkpoint != null
                                && active.hasDeletions()
                                && scope.nowNanos() - frozenNanos > dueShare * DELETION_NANOS));
    }

    /** Whether writing should wait for the checkpoint. */
    public boolean isFull() {
        return frozen != null && isLayerPast(1);
    }

    /** Whether writing is half way to having to wait. */
    public boolean isFilling() {
        return frozen != null && isLayerPast(0.5);
    }

    /** Ends the layer being written, which must hold exactly the batches up to {@code position}. */
    public void freeze(Position position, Members members) {
        tails.settle();
        BitSet spaces = (BitSet) mark.spaces().clone();
        IntStream.range(0, 256).filter(active::hasSpace).forEach(spaces::set);
        frozen = new Frozen(active, new Mark(position, members, spaces));
        frozenNanos = scope.nowNanos();
        dueShare = drawDueShare();
        active = active.successor();
        loggedBytes = 0;
    }

    /** Starts to save the frozen layer, if all of it has committed. */
    public void committed(long index) {
        Frozen saving = frozen;
        if (saving == null || isSaving || saving.mark.position().index() > index) {
            return;
        }
        isSaving = true;
        Checkpoint existing = checkpoint;
        scope.compute(() -> save(saving, existing != null ? existing : opener.get()), saved -> {
            checkpoint = saved;
            mark = saving.mark;
            frozen = null;
            isSaving = false;
            onSaved.run();
        });
    }

    /** Forgets every write that might not have committed, and returns the index after which to apply the log again. */
    public long rollBack() {
        active = new Layer();
        loggedBytes = 0;
        tails.clear();
        gaps.clear();
        frozen = isSaving ? frozen : null;
        return frozen == null ? checkpointIndex() : frozen.mark.position().index();
    }

    private void writeToLayer(byte[] key, byte @Nullable [] value, boolean isInsert) {
        Cell cell = new Cell(key);
        Mark beneath = frozen == null ? mark : frozen.mark;
        active.write(cell, value, isInsert || !beneath.spaces().get(cell.space()));
        if (value != null) {
            gaps.written(key);
        }
    }

    /**
     * How much of its limits the next layer may use. Under an even load, every replica in a cluster would otherwise write
     * its checkpoint in the same second, and no follower could stand in for a busy one.
     */
    private double drawDueShare() {
        return random.nextDouble(0.6, 1);
    }

    private boolean isLayerPast(double share) {
        return active.heapBytes() + tails.heapBytes() >= share * tuning.overlayBytes()
                || loggedBytes >= share * tuning.checkpointBytes();
    }

    private List<Row> merge(byte[] from, byte[] to, int limit, boolean descending, long valueBytes) {
        int space = from[0] & 0xFF;
        Merge merge = new Merge(descending);
        merge.add(active.scan(from, to, descending));
        if (frozen != null && frozen.layer.hasSpace(space)) {
            merge.add(frozen.layer.scan(from, to, descending));
        }
        if (checkpoint == null || !mark.spaces().get(space)) {
            return merge.take(limit, valueBytes);
        }
        try (Checkpoint.Cursor cursor = checkpoint.scan(from, to, descending)) {
            merge.add(cursor);
            return merge.take(limit, valueBytes);
        }
    }

    private static Checkpoint save(Frozen frozen, Checkpoint checkpoint) {
        List<Cell> cells = new ArrayList<>();
        cells.add(frozen.mark.toCell());
        frozen.layer.addSortedTo(cells);
        checkpoint.write(cells);
        return checkpoint;
    }
}
