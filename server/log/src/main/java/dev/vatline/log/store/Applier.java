package dev.vatline.log.store;

import dev.vatline.log.LogTuning;
import dev.vatline.log.file.DiskScope;
import dev.vatline.log.raft.Log;
import dev.vatline.log.raft.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Applies committed batches to the store of a replica that does not lead, a slice at a time. */
public final class Applier {
    private static final int SLICE_BYTES = 256 << 10;

    /** Applying this much takes about a millisecond. */
    private static final int GATHERED_BYTES = 64 << 10;

    private final Log log;
    private final ReplicaRows store;
    private final PendingBatches batches;
    private final BiConsumer<Long, View> cuts;

    /** The last entry after which no batch was unfinished. */
    private long appliedIndex;

    private long seenIndex;
    private long dueIndex;
    private long firstCutIndex;

    public Applier(DiskScope scope, Log log, ReplicaRows store, LogTuning tuning, BiConsumer<Long, View> cuts) {
        this.cuts = cuts;
        this.log = log;
        this.store = store;
        this.batches = new PendingBatches(scope, store, tuning);
        rollBack();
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

    /** Starts again from the checkpoint. */
    public void rollBack() {
        finish();
        appliedIndex = store.rollBack();
        seenIndex = appliedIndex;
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
            if (seenIndex >= dueIndex || store.isFull()) {
                batches.start();
                return false;
            }
            if (bytes >= SLICE_BYTES) {
                finish();
                return true;
            }
            LogEntry entry = log.entry(++seenIndex);
            bytes += LogEntry.OVERHEAD_BYTES + entry.length();
            switch (entry.kind()) {
                case PART -> {}
                case BATCH -> applyBatch();
                case TERM, MEMBERS -> {
                    store.logged(0);
                    appliedIndex = seenIndex;
                }
            }
        }
    }

    private void applyBatch() {
        List<byte[]> parts = new ArrayList<>();
        for (long index = appliedIndex + 1; index <= seenIndex; index++) {
            parts.add(log.entry(index).payload());
            store.logged(parts.getLast().length);
        }
        batches.add(parts);
        appliedIndex = seenIndex;
        if (parts.size() == 1 && seenIndex >= firstCutIndex) {
            CutMark.in(log.entry(seenIndex)).ifPresent(this::takeView);
        }
    }

    private void takeView(long cut) {
        finish();
        cuts.accept(cut, store.view());
    }
}
