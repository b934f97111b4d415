package dev.vatline.log.store;

import dev.vatline.log.LogTuning;
import dev.vatline.log.file.DiskScope;
import dev.vatline.log.raft.Log;
import dev.vatline.log.raft.LogEntry;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/** Applies committed batches to the store of a replica that does not lead, as far as they are decided, a slice at a time. */
public final class Applier {
    private static final int SLICE_BYTES = 256 << 10;

    /** Applying this much takes about a millisecond. */
    private static final int GATHERED_BYTES = 64 << 10;

    private final DiskScope scope;
    private final Log log;
    private final ReplicaRows store;
    private final PendingBatches batches;
    private final BiConsumer<Long, View> cuts;

    private FinalBatches reader = new FinalBatches();

    /** The last entry whose step has been applied. */
    private long appliedIndex;

    private long seenIndex;
    private long dueIndex;
    private long firstCutIndex;

    public Applier(DiskScope scope, Log log, ReplicaRows store, LogTuning tuning, BiConsumer<Long, View> cuts) {
        this.scope = scope;
        this.cuts = cuts;
        this.log = log;
        this.store = store;
        this.batches = new PendingBatches(scope, store, tuning);
        rollBack(Optional.empty());
    }

    public long seenIndex() {
        return seenIndex;
    }

    public long appliedIndex() {
        return appliedIndex;
    }

    /** Returns once the store shows every entry that counts as applied. */
    public void finish() {
        batches.finish();
    }

    /** Goes back to before a leader's undecided batches, or else to the checkpoint. */
    public void rollBack(Optional<ReplacedRows> replaced) {
        finish();
        appliedIndex =
                replaced.map(ReplacedRows::putBack).orElse(OptionalLong.empty()).orElseGet(store::rollBack);
        seenIndex = appliedIndex;
        reader = new FinalBatches();
    }

    /** Of the {@link CutMark}s up to an index, only the last can still be wanted. */
    public void passOverOldCuts(long commitIndex) {
        firstCutIndex = Math.min(commitIndex, log.lastIndex());
        while (firstCutIndex > appliedIndex && !CutMark.mayBe(log.entry(firstCutIndex))) {
            firstCutIndex--;
        }
    }

    /** Ends the gathering of the entries up to an index, which has committed. */
    public void hurry(long commitIndex) {
        dueIndex = commitIndex;
    }

    /**
     * Applies some entries, and returns whether more could be applied at once. Small ones gather first, since each would
     * otherwise have to bring the store's code and tables into the processor's cache.
     */
    public boolean apply(long commitIndex) {
        if (commitIndex > seenIndex
                && (commitIndex - seenIndex) * log.entry(commitIndex).length() >= GATHERED_BYTES) {
            hurry(commitIndex);
        }
        for (long bytes = 0; ; ) {
            if (store.shouldFreeze() && appliedIndex > store.checkpointIndex()) {
                finish();
                store.freeze(log.position(appliedIndex), log.membersAt(appliedIndex));
            }
            if ((seenIndex >= dueIndex && !reader.hasNext()) || store.isFull()) {
                batches.start();
                return false;
            }
            if (bytes >= SLICE_BYTES) {
                finish();
                return true;
            }
            if (reader.hasNext()) {
                bytes += applyNext();
            } else {
                reader.add(log.entry(++seenIndex));
                bytes += LogEntry.OVERHEAD_BYTES;
            }
        }
    }

    /** For a leader, once all that is decided has been applied. Nothing more is applied before {@link #rollBack}. */
    public InheritedBatches bequeath() {
        finish();
        return new InheritedBatches(
                reader.undecided(), store, (cut, view) -> scope.execute(() -> cuts.accept(cut, view)));
    }

    /** Passes a void in one go, so that no checkpoint ends in it. Returns the size of what it has applied. */
    private long applyNext() {
        long bytes = 0;
        FinalBatches.Step step;
        do {
            step = Objects.requireNonNull(reader.poll());
            bytes += applyStep(step);
        } while (step.isInVoid());
        return bytes;
    }

    private long applyStep(FinalBatches.Step step) {
        long bytes = store.logged(step.parts());
        if (!step.parts().isEmpty()) {
            batches.add(step.parts());
        }
        appliedIndex = step.index();
        if (appliedIndex >= firstCutIndex) {
            CutMark.viewedIn(step).ifPresent(this::takeView);
        }
        return bytes;
    }

    private void takeView(long cut) {
        finish();
        cuts.accept(cut, store.view());
    }
}
