package dev.vatline.log.feed;

import dev.vatline.log.file.DiskScope;
import dev.vatline.log.file.LogWriter;
import dev.vatline.log.raft.Timing;

/**
 * Lets a busy leader's batches share their syncs and packets. New entries wait, unwritten and unsent, until a gap has passed
 * since the last ones left. The gap grows with the time for which syncs queue, since a crowded disk is quicker with fewer. They wait only for a timer, so to everything else this looks like a slower disk and network. See
 * journal/design/sharing-syncs.md.
 */
public final class SyncGap {
    /** A gap that usually has fewer entries than this would delay them all, and save hardly a sync. */
    private static final int FEWEST_SHARING = 2;

    /** Entries of this size are worth a sync of their own. */
    private static final int MOST_BYTES = 64 << 10;

    /** The gap is this many times the time for which a usual write queues. */
    private static final int QUEUEING_FACTOR = 5;

    /** However crowded the disk is. A longer gap saves little more, and adds most of itself to each hop between regions. */
    private static final long LONGEST_NANOS = 10_000_000;

    private static final int REMEMBERED_WRITES = 16;

    /** The quickest write is forgotten over about this many, in case the disk has become slower for good. */
    private static final int REMEMBERED_QUICKEST = 4096;

    private final DiskScope scope;
    private final LogWriter writer;
    private final Runnable onEnd;
    private long passedIndex;
    private long passedNanos;
    private long quickestWriteNanos = Long.MAX_VALUE / 2;
    private long crowdedGapNanos;
    private long indexAtTick;
    private long entriesOfTick;
    private boolean isTimed;

    /** @param onEnd runs when entries that were held may leave */
    public SyncGap(DiskScope scope, LogWriter writer, Runnable onEnd) {
        this.scope = scope;
        this.writer = writer;
        this.onEnd = onEnd;
        indexAtTick = writer.log().lastIndex();
    }

    /**
     * Whether the log's last entries should wait. If not, the caller must write and send them now.
     *
     * @param leastNanos the gap, unless the disk is crowded enough to call for a longer one
     */
    public boolean holds(long leastNanos) {
        long lastIndex = writer.log().lastIndex();
        if (lastIndex == passedIndex) {
            return false;
        }
        long nowNanos = scope.nowNanos();
        long gapNanos = Math.max(leastNanos, crowdedGapNanos);
        long waitNanos = passedNanos + gapNanos - nowNanos;
        boolean isShared = entriesOfTick * gapNanos >= FEWEST_SHARING * Timing.TICK_NANOS;
        if (!isShared || waitNanos <= 0 || writer.unwrittenBytes() >= MOST_BYTES) {
            passedIndex = lastIndex;
            passedNanos = nowNanos;
            noteWrite(writer.latestWriteNanos());
            return false;
        }
        if (!isTimed) {
            isTimed = true;
            scope.schedule(waitNanos, () -> {
                isTimed = false;
                onEnd.run();
            });
        }
        return true;
    }

    /** The last entry that has been let through. It may still be waiting for an earlier write to end. */
    public long passedIndex() {
        return passedIndex;
    }

    public void tick() {
        entriesOfTick = writer.log().lastIndex() - indexAtTick;
        indexAtTick = writer.log().lastIndex();
    }

    /** A disk that is always slow gains nothing by a gap, so only the time over its quickest counts. */
    private void noteWrite(long nanos) {
        quickestWriteNanos = Math.min(nanos, quickestWriteNanos + quickestWriteNanos / REMEMBERED_QUICKEST + 1);
        long wantedNanos = Math.min(QUEUEING_FACTOR * (nanos - quickestWriteNanos), LONGEST_NANOS);
        crowdedGapNanos += (wantedNanos - crowdedGapNanos) / REMEMBERED_WRITES;
    }
}
