package dev.vatline.log.feed;

import dev.vatline.log.LogTuning;
import dev.vatline.log.file.LogWriter;
import dev.vatline.log.file.Scope;
import dev.vatline.log.raft.Consensus;
import dev.vatline.log.raft.Entry;
import dev.vatline.log.raft.Log;
import dev.vatline.log.raft.Message.Append;
import dev.vatline.log.raft.Message.Appended;
import dev.vatline.log.raft.Message.Mismatch;
import dev.vatline.log.raft.Message.SnapshotProgress;
import dev.vatline.log.raft.Peers;
import dev.vatline.log.raft.Position;
import dev.vatline.log.raft.Timing;
import dev.vatline.log.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a leader sends to one follower. It probes until it knows where their logs agree, and then streams entries within
 * a window of bytes without waiting for answers. A follower that needs what the log has dropped gets a snapshot.
 */
public final class Feed {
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

    /** A follower has caught up if it has synced all that the leader had this many ticks ago. */
    private static final int LAG_TICKS = 5;

    /** What the feeds of one term share. */
    public record Source(Scope scope, LogWriter writer, Store store, Peers peers, LogTuning tuning, int term) {}

    private record Flight(long lastIndex, int bytes) {}

    private final Source source;
    private final Log log;
    private final int member;
    private final IntSupplier epochs;
    private final ArrayDeque<Flight> flights = new ArrayDeque<>();
    private final ArrayDeque<Long> recentLastIndexes = new ArrayDeque<>();
    private @Nullable SnapshotSender snapshot;
    private long allNeededAfter;
    private long flyingBytes;
    private long sentIndex;
    private long syncedIndex;
    private long sentNanos;
    private long heardNanos;
    private int epoch;
    private int steadyTicks;
    private boolean isProbing = true;
    private boolean isGathering;
    private boolean isUrgent = true;
    private boolean wasQuiet;
    private boolean wasCutShort;
    private boolean canLead;
    private boolean isClosed;

    /** Takes epochs from a count that the term's feeds share, since a member can leave and return within a term. */
    public Feed(Source source, int member, IntSupplier epochs) {
        this.epochs = epochs;
        this.epoch = epochs.getAsInt();
        this.source = source;
        this.log = source.writer.log();
        this.member = member;
        this.sentIndex = log.lastIndex() - 1;
        this.heardNanos = source.scope.nowNanos();
        this.sentNanos = heardNanos - Timing.HEARTBEAT_NANOS;
        heartbeat();
    }

    public int member() {
        return member;
    }

    public long syncedIndex() {
        return syncedIndex;
    }

    public long sentIndex() {
        return sentIndex;
    }

    public long silentNanos() {
        return source.scope.nowNanos() - heardNanos;
    }

    public boolean isSilent() {
        return silentNanos() > Timing.SILENCE_NANOS;
    }

    /** For how many ticks in a row it has been caught up. */
    public int steadyTicks() {
        return steadyTicks;
    }

    public boolean canLead() {
        return canLead && !isProbing && silentNanos() < Timing.SILENCE_NANOS / 2;
    }

    /** The index after which it needs the log. */
    public long neededAfter() {
        return snapshot != null ? snapshot.index() : isProbing ? sentIndex : syncedIndex;
    }

    /** Whether commits are counting on this follower. If not, its entries gather for longer. */
    public void setUrgent(boolean urgent) {
        isUrgent = urgent;
    }

    public boolean isUrgent() {
        return isUrgent;
    }

    /** Of two that have synced as much, the one that commits were counting on stays ahead. */
    public boolean isAheadOf(Feed other) {
        return syncedIndex != other.syncedIndex
                ? syncedIndex > other.syncedIndex
                : isUrgent != other.isUrgent ? isUrgent : member < other.member;
    }

    /** Sends the entries that it has not been sent, as far as the window allows. */
    public void send() {
        if (isClosed) {
            return;
        }
        if (!isProbing && sentIndex < log.base().index()) {
            probe(sentIndex);
        }
        while (!isProbing && sentIndex < log.lastIndex() && flyingBytes < (long) WINDOW_PARTS * partBytes()) {
            long waitNanos = gatherNanos();
            if (waitNanos > 0) {
                gather(waitNanos);
                return;
            }
            sendEntries();
        }
    }

    public void tick(long allNeededAfter) {
        this.allNeededAfter = allNeededAfter;
        wasQuiet = isQuietTick();
        recentLastIndexes.add(log.lastIndex());
        long owedIndex =
                recentLastIndexes.size() > LAG_TICKS ? recentLastIndexes.remove() : recentLastIndexes.getFirst();
        steadyTicks = !isProbing && !isSilent() && syncedIndex >= owedIndex ? Math.min(steadyTicks + 1, 1000) : 0;
        if (snapshot != null && !snapshot.tick()) {
            probe(sentIndex);
        } else if (!isProbing && isSilent()) {
            probe(syncedIndex);
        }
        heartbeat();
    }

    public void receive(Appended appended) {
        heardNanos = source.scope.nowNanos();
        canLead = appended.canLead();
        if (appended.epoch() != epoch || appended.matchedIndex() < log.base().index()) {
            return;
        }
        sentIndex = isProbing ? appended.matchedIndex() : Math.max(sentIndex, appended.matchedIndex());
        isProbing = false;
        syncedIndex = Math.max(syncedIndex, appended.syncedIndex());
        while (!flights.isEmpty() && flights.getFirst().lastIndex <= syncedIndex) {
            flyingBytes -= flights.remove().bytes;
        }
        stopSnapshot();
    }

    public void receive(Mismatch mismatch) {
        heardNanos = source.scope.nowNanos();
        if (mismatch.epoch() != epoch || snapshot != null) {
            return;
        }
        probe(Math.min(mismatch.suggestedIndex(), log.lastIndex()));
        if (mismatch.index() <= log.base().index() && sentIndex < log.base().index()) {
            snapshot = new SnapshotSender(source, member, epoch);
        }
    }

    public void receive(SnapshotProgress progress) {
        if (snapshot != null && progress.epoch() == epoch && !snapshot.progressed(progress.taken())) {
            probe(sentIndex);
        }
    }

    /** Nothing is sent after this: the log may soon hold another leader's entries. */
    public void close() {
        isClosed = true;
        stopSnapshot();
    }

    private void stopSnapshot() {
        if (snapshot != null) {
            snapshot.close();
            snapshot = null;
        }
    }

    private void probe(long index) {
        stopSnapshot();
        epoch = epochs.getAsInt();
        isProbing = true;
        sentIndex = index;
        syncedIndex = Math.min(syncedIndex, index);
        flights.clear();
        flyingBytes = 0;
        send(List.of());
    }

    private void heartbeat() {
        if (source.scope.nowNanos() - sentNanos >= Timing.HEARTBEAT_NANOS) {
            send(List.of());
        }
    }

    /** How much longer the unsent entries should wait for company. */
    private long gatherNanos() {
        boolean isSpare = !isUrgent && !wasCutShort && !(wasQuiet && isQuietTick()) && !source.writer.isStalled();
        long pauseNanos = isSpare ? SPARE_NANOS : flights.size() >= EAGER_PACKETS ? GATHER_NANOS : 0;
        boolean isMuch = log.lastIndex() - sentIndex >= GATHERED_ENTRIES
                || log.entry(sentIndex + 1).length() >= partBytes() / 8;
        return isMuch ? 0 : sentNanos + pauseNanos - source.scope.nowNanos();
    }

    private boolean isQuietTick() {
        return !recentLastIndexes.isEmpty() && log.lastIndex() - recentLastIndexes.getLast() < QUIET_ENTRIES;
    }

    private void gather(long waitNanos) {
        if (!isGathering) {
            isGathering = true;
            source.scope.schedule(Math.min(waitNanos, LOOK_NANOS), () -> {
                isGathering = false;
                send();
            });
        }
    }

    private void sendEntries() {
        List<Entry> entries = new ArrayList<>();
        int bytes = 0;
        for (long index = sentIndex + 1;
                index <= log.lastIndex() && bytes < partBytes() && entries.size() < Consensus.PENDING_ENTRIES;
                index++) {
            entries.add(log.entry(index));
            bytes += Entry.OVERHEAD_BYTES + entries.getLast().length();
        }
        send(entries);
        sentIndex += entries.size();
        wasCutShort = sentIndex < log.lastIndex();
        flights.add(new Flight(sentIndex, bytes));
        flyingBytes += bytes;
    }

    /** A leader with no other voters can lead before its term is synced, and must not use that term until it is. */
    private void send(List<Entry> entries) {
        if (source.writer.isPledgeSynced()) {
            Position previous = log.position(Math.max(sentIndex, log.base().index()));
            long commitIndex = source.writer.commitIndex();
            source.peers.send(member, new Append(source.term, epoch, previous, commitIndex, allNeededAfter, entries));
            sentNanos = source.scope.nowNanos();
        }
    }

    private int partBytes() {
        return source.tuning.partBytes();
    }
}
