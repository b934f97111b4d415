package dev.vatline.log.feed;

import dev.vatline.log.LogTuning;
import dev.vatline.log.file.DiskScope;
import dev.vatline.log.file.LogWriter;
import dev.vatline.log.raft.FollowerProgress;
import dev.vatline.log.raft.Log;
import dev.vatline.log.raft.Message.SnapshotProgress;
import dev.vatline.log.raft.Peers;
import dev.vatline.log.store.ReplicaRows;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one follower is sent its entries: within a window of bytes, and in as few packets as commits can afford.
 * It also runs the snapshot for a follower that needs one. Nothing here can affect safety.
 */
public final class FollowerFeed {
    private static final int WINDOW_PARTS = 16;

    /** Packets are cheap when few are in flight. Past that, entries gather for a moment or until an answer comes. */
    private static final int EAGER_PACKETS = 2;

    private static final long GATHER_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** A follower that a majority does not need is sent entries this often, unless commits stall without it. */
    private static final long SPARE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A log with fewer entries than this in a tick is quiet, and can afford to race its followers. */
    private static final int QUIET_ENTRIES = 10;

    /** Entries that are gathering are looked at this often, if nothing else happens. */
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final int GATHERED_ENTRIES = 128;

    /** What the feeds of one term share. */
    public record Source(
            DiskScope scope, LogWriter writer, ReplicaRows store, Peers peers, LogTuning tuning, int term) {}

    private final Source source;
    private final Log log;
    private final FollowerProgress follower;
    private final Runnable afterGathering;
    private final Pace pace = new Pace();
    private @Nullable SnapshotSender snapshot;
    private long sentNanos;
    private long indexAtTick;
    private long syncedAtTick;
    private long takenAtTick;
    private long stuckTicks;
    private boolean isGathering;
    private boolean isUrgent = true;
    private boolean wasQuiet;
    private boolean wasCutShort;
    private boolean isClosed;

    /** @param afterGathering runs when this feed's own timer may have sent entries */
    public FollowerFeed(Source source, FollowerProgress follower, Runnable afterGathering) {
        this.source = source;
        this.log = source.writer.log();
        this.follower = follower;
        this.afterGathering = afterGathering;
        this.sentNanos = source.scope.nowNanos();
    }

    public FollowerProgress follower() {
        return follower;
    }

    /** The index after which the follower needs the log. */
    public long neededAfter() {
        return snapshot != null ? snapshot.index() : follower.neededAfter();
    }

    /** For how long the follower has been silent, or has been behind and got no further. */
    public long idleTicks() {
        return Math.max(follower.silentTicks(), stuckTicks);
    }

    /** Whether commits are counting on this follower. If not, its entries gather for longer. */
    public void setUrgent(boolean urgent) {
        isUrgent = urgent;
    }

    public boolean isUrgent() {
        return isUrgent;
    }

    /** Compares how much two followers have synced. In a tie, the one that commits already rely on stays ahead. */
    public boolean isAheadOf(FollowerFeed other) {
        if (follower.syncedIndex() != other.follower.syncedIndex()) {
            return follower.syncedIndex() > other.follower.syncedIndex();
        }
        return isUrgent != other.isUrgent ? isUrgent : follower.member() < other.follower.member();
    }

    /** Sends what the follower lacks, as far as the window allows. */
    public void send() {
        if (isClosed) {
            return;
        }
        if (!follower.needsSnapshot()) {
            stopSnapshot();
        } else if (snapshot == null) {
            snapshot = new SnapshotSender(source, follower.member(), follower.epoch());
        }
        while (follower.hasEntriesToSend() && follower.bytesInFlight() < windowBytes()) {
            long waitNanos = gatherNanos();
            if (waitNanos > 0) {
                gather(waitNanos);
                return;
            }
            follower.sendEntries((int) Math.min(partBytes(), windowBytes()));
            sentNanos = source.scope.nowNanos();
            wasCutShort = follower.sentIndex() < log.lastIndex();
        }
    }

    public void tick() {
        wasQuiet = isQuietTick();
        indexAtTick = log.lastIndex();
        pace.tick(follower.acknowledgedBytes(), follower.readiness().syncMillis());
        boolean isExcused = follower.steadyTicks() > 0
                || follower.syncedIndex() > syncedAtTick
                || (snapshot != null && (snapshot.taken() > takenAtTick || snapshot.isQueueing()));
        stuckTicks = isExcused ? 0 : stuckTicks + 1;
        syncedAtTick = follower.syncedIndex();
        takenAtTick = snapshot == null ? 0 : snapshot.taken();
        if (snapshot != null && !snapshot.tick(follower.isSilent())) {
            abandonSnapshot();
        }
    }

    public void receive(SnapshotProgress progress) {
        if (snapshot != null && progress.epoch() == follower.epoch() && !snapshot.progressed(progress.taken())) {
            abandonSnapshot();
        }
    }

    public void close() {
        isClosed = true;
        stopSnapshot();
    }

    private void abandonSnapshot() {
        stopSnapshot();
        follower.probeAgain();
    }

    private void stopSnapshot() {
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }

    /** A follower that is catching up shares its connection with other groups' commits, so little of it may queue there. */
    private long windowBytes() {
        long mostBytes = (long) WINDOW_PARTS * partBytes();
        boolean isCatchingUp = follower.steadyTicks() == 0 && follower.sentIndex() < source.writer.commitIndex();
        return isCatchingUp
                ? Math.min(mostBytes, partBytes() / 4 + pace.windowBytes(follower.acknowledgedBytes()))
                : mostBytes;
    }

    /** How much longer the unsent entries should wait for company. */
    private long gatherNanos() {
        boolean isSpare = !isUrgent && !wasCutShort && !(wasQuiet && isQuietTick()) && !source.writer.isStalled();
        long pauseNanos = isSpare ? SPARE_NANOS : follower.packetsInFlight() >= EAGER_PACKETS ? GATHER_NANOS : 0;
        boolean isMuch = log.lastIndex() - follower.sentIndex() >= GATHERED_ENTRIES
                || log.entry(follower.sentIndex() + 1).length() >= partBytes() / 8;
        return isMuch ? 0 : sentNanos + pauseNanos - source.scope.nowNanos();
    }

    private boolean isQuietTick() {
        return indexAtTick > 0 && log.lastIndex() - indexAtTick < QUIET_ENTRIES;
    }

    private void gather(long waitNanos) {
        if (!isGathering) {
            isGathering = true;
            source.scope.schedule(Math.min(waitNanos, LOOK_NANOS), () -> {
                isGathering = false;
                send();
                afterGathering.run();
            });
        }
    }

    private int partBytes() {
        return source.tuning.partBytes();
    }
}
