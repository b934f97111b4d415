package dev.vatline.log.raft;

import dev.vatline.log.raft.Message.Appended;
import dev.vatline.log.raft.Message.Mismatch;
import dev.vatline.log.raft.Message.Readiness;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * What a leader knows of one follower's log. It probes until it knows where the two logs agree, and then entries may be
 * streamed without waiting for answers. Each time that it goes back it begins an epoch, so that it does not go back
 * again for refusals of what it had sent before.
 */
public final class FollowerProgress {
    /** How far a follower may be behind and yet count as caught up. */
    private static final int LAG_TICKS = 5;

    /** One that has said nothing for this long may be dead, and nobody's entries are sent through it. */
    private static final int CARRIER_SILENCE_TICKS = 2;

    /** One that missed entries which another should have passed on is sent its own. A heartbeat tries that way again this often. */
    private static final int TRIAL_TICKS = 10;

    /** A follower is not sent another's entries if it has this much more unacknowledged, so that its own window still bounds it. */
    private static final long MOST_SHARED_LAG_BYTES = 1 << 20;

    private enum Mode {
        PROBING,
        STREAMING,
        /** It lacks entries that the leader's log has dropped. */
        SNAPSHOT
    }

    private record Unacknowledged(long lastIndex, int bytes) {}

    /** How far the leader's log went at one tick. */
    private record Extent(long lastIndex, long commitIndex) {}

    private final int member;
    private final LeaderState leader;
    private final Log log;
    private final ArrayDeque<Unacknowledged> packets = new ArrayDeque<>();
    private final List<Extent> recent = new ArrayList<>();
    private Mode mode = Mode.PROBING;
    private Readiness readiness = Readiness.UNKNOWN;
    private int epoch;

    /** Acknowledgments from before the last probe may be of a disk that has since been replaced. */
    private int probeEpoch;

    private long sentIndex;
    private long syncedIndex;
    private long unacknowledgedBytes;
    private long acknowledgedBytes;
    private long silentTicks;
    private long steadyTicks;
    private int ticksToHeartbeat;

    /** Until the next trial. It is zero while the way through its neighbour is trusted. */
    private int aloneTicksLeft;

    /** Only the last trial has this epoch, so an answer that quotes it shows that the way is open. */
    private int trialEpoch;

    /** The last index that went to it through another follower. */
    private long forwardedIndex;

    private boolean isForwardedSinceHeartbeat;

    FollowerProgress(int member, LeaderState leader, Log log) {
        this.member = member;
        this.leader = leader;
        this.log = log;
        probe(log.lastIndex() - 1);
    }

    public int member() {
        return member;
    }

    public int epoch() {
        return epoch;
    }

    public long sentIndex() {
        return sentIndex;
    }

    public long syncedIndex() {
        return syncedIndex;
    }

    /** The index after which it needs the log. */
    public long neededAfter() {
        return mode == Mode.STREAMING ? syncedIndex : sentIndex;
    }

    public int packetsInFlight() {
        return packets.size();
    }

    public long bytesInFlight() {
        return unacknowledgedBytes;
    }

    /** Since the term began. */
    public long acknowledgedBytes() {
        return acknowledgedBytes;
    }

    public long silentTicks() {
        return silentTicks;
    }

    public boolean isSilent() {
        return silentTicks >= Timing.SILENCE_TICKS;
    }

    /** For how many ticks in a row it has been caught up. */
    public long steadyTicks() {
        return steadyTicks;
    }

    /** What it last said of itself. */
    public Readiness readiness() {
        return readiness;
    }

    public boolean canLead() {
        return readiness.canLead() && mode == Mode.STREAMING && silentTicks < Timing.SILENCE_TICKS / 2;
    }

    /** Whether the caller must send it a snapshot, under the present epoch. */
    public boolean needsSnapshot() {
        return mode == Mode.SNAPSHOT;
    }

    /** Finds out again what it has, as after a snapshot has ended or failed. */
    public void probeAgain() {
        probe(sentIndex);
    }

    /** Whether {@link #sendEntries} has something to send. If the log has dropped that, it goes back to probing. */
    public boolean hasEntriesToSend() {
        if (mode == Mode.STREAMING && sentIndex < log.base().index()) {
            probeAgain();
        }
        return mode == Mode.STREAMING && sentIndex < log.lastIndex();
    }

    /** Whether it has missed entries that another follower should have passed on, and nothing has reached it that way since. */
    public boolean mayBeCutFromNeighbour() {
        return aloneTicksLeft > 0;
    }

    /** Sends one packet of the next entries, perhaps to a companion too. It ends with the entry that brings it to the given size. */
    public void sendEntries(int packetBytes) {
        List<LogEntry> entries = new ArrayList<>();
        int bytes = 0;
        long endIndex = Math.min(log.lastIndex(), sentIndex + LeaderState.PENDING_ENTRIES);
        for (long index = sentIndex + 1; index <= endIndex && bytes < packetBytes; index++) {
            entries.add(log.entry(index));
            bytes += LogEntry.OVERHEAD_BYTES + entries.getLast().length();
        }
        FollowerProgress companion = leader.companionOf(this);
        if (companion == null) {
            send(sentIndex, entries);
        } else {
            // Always the same way round, so that one packet does not overtake another.
            FollowerProgress carrier = member < companion.member ? this : companion;
            FollowerProgress other = member < companion.member ? companion : this;
            leader.sendShared(carrier, other.member, other.epoch, log.position(sentIndex), entries);
            carrier.ticksToHeartbeat = Timing.HEARTBEAT_TICKS;
            other.forwardedIndex = sentIndex + entries.size();
            other.isForwardedSinceHeartbeat = true;
            companion.noteSent(entries.size(), bytes);
        }
        noteSent(entries.size(), bytes);
    }

    boolean isInStepWith(FollowerProgress other) {
        return sentIndex == other.sentIndex
                && mayShare()
                && other.mayShare()
                && other.unacknowledgedBytes - unacknowledgedBytes < MOST_SHARED_LAG_BYTES;
    }

    void tick() {
        silentTicks++;
        recent.add(new Extent(log.lastIndex(), leader.commitIndex()));
        if (recent.size() > Timing.SILENCE_TICKS + 1) {
            recent.removeFirst();
        }
        if (mode == Mode.STREAMING && isSilent()) {
            probe(syncedIndex);
        } else if (--ticksToHeartbeat <= 0) {
            // A heartbeat goes straight, and must not look like a gap if it overtakes entries that do not.
            send(isForwardedSinceHeartbeat ? syncedIndex : sentIndex, List.of());
            isForwardedSinceHeartbeat = false;
        }
        steadyTicks = mode == Mode.STREAMING && syncedIndex >= owedIndex() ? steadyTicks + 1 : 0;
        boolean hasMissedForwarded = steadyTicks == 0 && syncedIndex < forwardedIndex;
        if (hasMissedForwarded) {
            doubtNeighbour();
        } else if (aloneTicksLeft > 0 && --aloneTicksLeft == 0) {
            aloneTicksLeft = TRIAL_TICKS;
            trialEpoch = leader.nextEpoch();
            leader.sendThroughNeighbour(this, trialEpoch);
        }
    }

    void heard() {
        silentTicks = 0;
    }

    void receive(Appended appended) {
        heard();
        readiness = appended.readiness();
        if (trialEpoch > 0 && appended.epoch() == trialEpoch) {
            aloneTicksLeft = 0;
        }
        if (appended.epoch() < probeEpoch
                || appended.matchedIndex() < log.base().index()) {
            return;
        }
        sentIndex = mode == Mode.STREAMING ? Math.max(sentIndex, appended.matchedIndex()) : appended.matchedIndex();
        mode = Mode.STREAMING;
        syncedIndex = Math.max(syncedIndex, Math.min(appended.syncedIndex(), appended.matchedIndex()));
        while (!packets.isEmpty() && packets.getFirst().lastIndex <= syncedIndex) {
            acknowledgedBytes += packets.getFirst().bytes;
            unacknowledgedBytes -= packets.remove().bytes;
        }
    }

    void receive(Mismatch mismatch) {
        heard();
        if (mismatch.epoch() != epoch || mode == Mode.SNAPSHOT) {
            return;
        }
        long index = Math.min(mismatch.suggestedIndex(), log.lastIndex());
        if (mode == Mode.STREAMING && index >= syncedIndex) {
            if (index < forwardedIndex) {
                doubtNeighbour();
            }
            // A packet was lost. A probe could be lost too, and would then hold up all the rest.
            goBack(index);
            return;
        }
        probe(index);
        if (mismatch.index() <= log.base().index() && sentIndex < log.base().index()) {
            mode = Mode.SNAPSHOT;
        }
    }

    /**
     * While entries commit, it owes what had committed a moment ago, so that slowness which the whole group shares is
     * not held against it. Otherwise it owes all that the leader had then, since it may be what holds them up.
     */
    private long owedIndex() {
        if (recent.size() <= LAG_TICKS) {
            return recent.getFirst().lastIndex;
        }
        Extent then = recent.get(recent.size() - 1 - LAG_TICKS);
        return recent.getFirst().commitIndex < leader.commitIndex() ? then.commitIndex : then.lastIndex;
    }

    /** A follower that came back with an old disk has less than it once acknowledged. */
    private void probe(long index) {
        goBack(index);
        mode = Mode.PROBING;
        probeEpoch = epoch;
        syncedIndex = Math.min(syncedIndex, index);
        send(sentIndex, List.of());
    }

    private void goBack(long index) {
        epoch = leader.nextEpoch();
        sentIndex = index;
        packets.clear();
        unacknowledgedBytes = 0;
    }

    private void doubtNeighbour() {
        aloneTicksLeft = 1;
        trialEpoch = 0;
    }

    private boolean mayShare() {
        return mode == Mode.STREAMING && steadyTicks > 0 && silentTicks < CARRIER_SILENCE_TICKS && aloneTicksLeft == 0;
    }

    private void noteSent(int entries, int bytes) {
        sentIndex += entries;
        packets.add(new Unacknowledged(sentIndex, bytes));
        unacknowledgedBytes += bytes;
    }

    private void send(long previousIndex, List<LogEntry> entries) {
        leader.send(
                member, epoch, log.position(Math.max(previousIndex, log.base().index())), entries);
        ticksToHeartbeat = Timing.HEARTBEAT_TICKS;
    }
}
