package dev.vatline.log.store;

import dev.vatline.base.Encoder;
import dev.vatline.base.RowFetcher;
import dev.vatline.base.Rows.Row;
import dev.vatline.log.LogTuning;
import dev.vatline.log.file.DiskScope;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Members;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's rows: the layer being written, perhaps a frozen one on its way to the checkpoint, and the {@link SavedRows}
 * beneath them. A leader writes here before its batches commit, so a frozen layer is saved only once they have,
 * and are decided.
 */
public final class ReplicaRows implements RowFetcher {
    /** The last space is the log's own. Writes to it are ignored, and it has no rows. */
    public static final int OWN_SPACE = 0xFF;

    static final int SPACES = OWN_SPACE + 1;

    /** What an entry costs to keep and to replay, counted as bytes of log. */
    private static final int ENTRY_BYTES = 512;

    /**
     * A checkpoint packs and writes most resident pages again, however few rows changed. So with more of them than this,
     * checkpoints come less often in proportion, up to a bound on what a restart replays.
     */
    private static final double USUAL_RESIDENT_BYTES = 4 << 20;

    private static final int MOST_STRETCH = 3;

    /** Deleted rows leave the disk within about this time, also when little else is written. */
    private static final long DELETION_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long TIDY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** After a layer that filled as quickly as this, or a save that ended late, writes may well come to wait for a checkpoint. */
    private static final long QUICK_LAYER_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** For this long, checkpoints then give way to no other thread. */
    private static final long HURRY_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Writing that has waited this long for one checkpoint is held up by the disk, and not just by its own pace. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Frozen(Layer layer, LogPosition position, Members members) {}

    /** Held to write {@link PendingBatches}, and to replace the layers beneath those. */
    final Object layersLock = new Object();

    private final DiskScope scope;
    private final Supplier<Checkpoint> opener;
    private final LogTuning tuning;
    private final RandomGenerator random;
    private final Runnable onSaved;
    private final EmptyRanges gaps = new EmptyRanges();
    private final SlabPool pool = new SlabPool();
    private Layer active = new Layer(pool);
    private @Nullable Frozen frozen;
    private SavedRows saved;
    private double dueShare;
    private double stretch;
    private long loggedBytes;
    private long frozenNanos;
    private long tidiedNanos;
    private long writableNanos;
    private long hurriedUntilNanos;
    private boolean isSaving;

    /** Whether a view may be reading the frozen layer. */
    private boolean isViewed;

    /** @param opener makes the checkpoint when it is first needed, if there is none; it may block */
    public ReplicaRows(
            DiskScope scope,
            SavedRows saved,
            Supplier<Checkpoint> opener,
            LogTuning tuning,
            RandomGenerator random,
            Runnable onSaved) {
        this.scope = scope;
        this.saved = saved;
        this.stretch = stretchFor(saved);
        this.opener = opener;
        this.tuning = tuning;
        this.random = random;
        this.dueShare = drawDueShare();
        this.onSaved = onSaved;
        this.frozenNanos = scope.nowNanos();
        this.tidiedNanos = frozenNanos;
        this.writableNanos = frozenNanos;
        this.hurriedUntilNanos = frozenNanos;
    }

    public @Nullable Checkpoint checkpoint() {
        return saved.checkpoint;
    }

    /** The last entry that the checkpoint is known to hold. */
    public long checkpointIndex() {
        return saved.mark.position().index();
    }

    public byte @Nullable [] get(byte[] key) {
        Cell cell = find(new Cell(key));
        return cell == null ? null : cell.value();
    }

    /** Once the values have come to {@code valueBytes}, further rows have empty ones. */
    public List<Row> scan(byte[] from, byte[] to, int limit, boolean descending, long valueBytes) {
        byte[] start = gaps.skip(from);
        if (limit <= 0
                || (from[0] & 0xFF) == OWN_SPACE
                || start[0] != from[0]
                || Arrays.compareUnsigned(start, to) >= 0) {
            return List.of();
        }
        byte[] end = to[0] == from[0] ? to : new byte[] {(byte) (from[0] + 1)};
        List<Row> rows = merge(start, end, limit, descending, valueBytes);
        if (!descending) {
            gaps.found(from, rows.isEmpty() ? end : rows.getFirst().key());
        }
        return rows;
    }

    @Override
    public boolean isSlow() {
        return saved.checkpoint != null && saved.checkpoint.isSlow();
    }

    @Override
    public boolean isAtHand(Read read) {
        Cell from = new Cell(read.from());
        boolean isRecent =
                read.to() == null && (findRecent(from) != null || (frozen != null && frozen.layer.find(from) != null));
        return isRecent || saved.isAtHand(from, read);
    }

    @Override
    public void fetch(List<Read> reads, Runnable then) {
        Checkpoint disk = saved.checkpoint;
        scope.offload(disk == null ? () -> {} : () -> reads.forEach(disk::cache), then);
    }

    public View view() {
        return viewAfter(List.of());
    }

    /** The rows as some more batches would leave them. */
    View viewAfter(List<List<byte[]>> batches) {
        isViewed = true;
        List<Layer> layers = new ArrayList<>(List.of(layerOf(batches), active.copy()));
        if (frozen != null) {
            layers.add(frozen.layer);
        }
        return new View(scope, layers, saved);
    }

    private Layer layerOf(List<List<byte[]>> batches) {
        Layer layer = new Layer(new SlabPool());
        for (List<byte[]> parts : batches) {
            for (Batch.Reader reader = new Batch.Reader(parts); reader.hasNext(); ) {
                Cell change = reader.next();
                if (change.isPatch) {
                    Cell recent = layer.find(change);
                    BatchApplier.resolve(change, recent != null ? recent : find(change), new Encoder());
                }
                if (change.space() != OWN_SPACE) {
                    layer.write(change, false);
                }
            }
        }
        return layer;
    }

    public void tick() {
        if (!isFull()) {
            writableNanos = scope.nowNanos();
        }
        if (scope.nowNanos() - tidiedNanos >= TIDY_NANOS) {
            tidiedNanos = scope.nowNanos();
            if (saved.checkpoint != null) {
                saved.checkpoint.tidy();
            }
        }
    }

    /** Counts an entry toward the next checkpoint. */
    public void logged(int payloadBytes) {
        loggedBytes += Math.max(ENTRY_BYTES, payloadBytes);
    }

    /** Counts the entries of a step, and returns their size. */
    long logged(List<byte[]> parts) {
        long bytes = 0;
        for (byte[] part : parts) {
            logged(part.length);
            bytes += part.length;
        }
        if (parts.isEmpty()) {
            logged(0);
        }
        return bytes;
    }

    /** About the most log that passes between two checkpoints. */
    public long logBytesPerCheckpoint() {
        return (long) (stretch * tuning.checkpointBytes());
    }

    public boolean shouldFreeze() {
        return frozen == null
                && (isLayerPast(dueShare)
                        || (saved.checkpoint != null
                                && active.hasDeletions()
                                && scope.nowNanos() - frozenNanos > dueShare * stretch * DELETION_NANOS));
    }

    /** Whether writing should wait for the checkpoint. */
    public boolean isFull() {
        return frozen != null && isLayerPast(1);
    }

    /** Whether writing has waited for seconds for the checkpoint that is being saved. */
    public boolean isStalled() {
        return isSaving && isFull() && scope.nowNanos() - writableNanos >= STALL_NANOS;
    }

    /** Whether writing is half way to having to wait. */
    public boolean isFilling() {
        return frozen != null && isLayerPast(0.5);
    }

    /** Ends the layer being written, which must hold exactly the batches up to {@code position}. */
    public void freeze(LogPosition position, Members members) {
        hurryIf(scope.nowNanos() - frozenNanos < QUICK_LAYER_NANOS);
        frozen = new Frozen(active, position, members);
        frozenNanos = scope.nowNanos();
        dueShare = drawDueShare();
        active = active.successor();
        loggedBytes = 0;
    }

    /** Starts to save the frozen layer, if all of it has committed and is decided, as the log has up to this index. */
    public void committed(long index) {
        Frozen saving = frozen;
        if (saving == null || isSaving || saving.position.index() > index) {
            return;
        }
        isSaving = true;
        writableNanos = scope.nowNanos();
        SavedRows before = saved;
        Consumer<SavedRows> then = after -> {
            hurryIf(isFilling());
            synchronized (layersLock) {
                pool.refill(isViewed ? Stream.empty() : saving.layer.slabs());
                saved = after;
                frozen = null;
            }
            isViewed = false;
            stretch = stretchFor(after);
            isSaving = false;
            onSaved.run();
        };
        if (scope.nowNanos() - hurriedUntilNanos < 0) {
            scope.compute(() -> save(saving, before), then);
        } else {
            scope.computeChore(() -> save(saving, before), then);
        }
    }

    private void hurryIf(boolean isShortOfTime) {
        if (isShortOfTime) {
            hurriedUntilNanos = scope.nowNanos() + HURRY_NANOS;
        }
    }

    /** Forgets every write that might not have committed, and returns the index after which to apply the log again. */
    public long rollBack() {
        active = new Layer(pool);
        loggedBytes = 0;
        gaps.clear();
        frozen = isSaving ? frozen : null;
        return frozen == null ? checkpointIndex() : frozen.position.index();
    }

    /** A row or its deletion, or null if there is neither. It is good until the next write or search. */
    @Nullable
    Cell find(Cell probe) {
        Cell cell = findRecent(probe);
        return cell != null ? cell : findBeneath(probe);
    }

    /** As {@link #find}, without the layer being written. */
    @Nullable
    Cell findBeneath(Cell probe) {
        Cell cell = frozen == null ? null : frozen.layer.find(probe);
        return cell != null ? cell : saved.find(probe);
    }

    /** As {@link #find}, among the writes since the last checkpoint began. */
    @Nullable
    Cell findRecent(Cell probe) {
        return active.find(probe);
    }

    void prefetch(Cell[] changes, int count) {
        active.prefetch(changes, count);
    }

    void write(Cell change) {
        int space = change.space();
        if (space == OWN_SPACE) {
            return;
        }
        active.write(
                change, change.isFresh || !(saved.hasSpace(space) || (frozen != null && frozen.layer.hasSpace(space))));
        if (!change.isDeletion()) {
            gaps.written(change);
        }
    }

    /**
     * How much of its limits the next layer may use. Under an even load, every replica in a cluster would otherwise write
     * its checkpoint in the same second, and no follower could stand in for a busy one.
     */
    private double drawDueShare() {
        return random.nextDouble(0.6, 1);
    }

    private static double stretchFor(SavedRows rows) {
        return Math.clamp((double) rows.resident.sizeBytes() / USUAL_RESIDENT_BYTES, 1, MOST_STRETCH);
    }

    private boolean isLayerPast(double share) {
        return active.heapBytes() >= share * tuning.overlayBytes() || loggedBytes >= share * logBytesPerCheckpoint();
    }

    private List<Row> merge(byte[] from, byte[] to, int limit, boolean descending, long valueBytes) {
        Cell start = new Cell(from);
        Cell end = new Cell(to);
        Merge merge = new Merge(descending);
        merge.add(active.scan(start, end, descending));
        if (frozen != null) {
            merge.add(frozen.layer.scan(start, end, descending));
        }
        merge.add(saved.resident.space(start.space()).scan(start, end, descending));
        Checkpoint disk = saved.diskFor(start.space());
        if (disk == null) {
            return merge.take(limit, valueBytes);
        }
        try (Checkpoint.Cursor cursor = disk.scan(from, to, descending)) {
            merge.add(cursor);
            return merge.take(limit, valueBytes);
        }
    }

    private SavedRows save(Frozen saving, SavedRows before) {
        Checkpoint checkpoint = before.checkpoint != null ? before.checkpoint : opener.get();
        return new LayerSaver(saving.layer, before, checkpoint, tuning).save(saving.position, saving.members);
    }
}
