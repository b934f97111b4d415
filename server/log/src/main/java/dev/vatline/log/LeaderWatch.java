package dev.vatline.log;

import dev.vatline.log.file.DiskScope;
import dev.vatline.log.raft.Peers;
import dev.vatline.log.raft.Timing;
import java.util.concurrent.TimeUnit;

/**
 * Notices a leader's failure sooner than Raft's own timeout does. When a packet is overdue, it has the leader's process asked for a
 * sign of life. So it sends nothing while all is well. A mistake costs a poll, and an election only if both followers make it.
 */
final class LeaderWatch {
    /** A busy leader sends even a spare follower its entries within this. */
    private static final long BUSY_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private static final long QUIET_GAP_NANOS = Timing.HEARTBEAT_TICKS * Timing.TICK_NANOS * 11 / 10;
    /** A log is busy once so many ticks in a row have brought entries. */
    private static final int BUSY_TICKS = 3;

    private final DiskScope scope;
    private final Peers peers;
    private final Runnable giveUp;
    private long dueNanos;
    private long hearings;
    private int busyTicks;
    private boolean hasNewEntries;

    LeaderWatch(DiskScope scope, Peers peers, Runnable giveUp) {
        this.scope = scope;
        this.peers = peers;
        this.giveUp = giveUp;
    }

    void heard(boolean hasEntries) {
        hearings++;
        hasNewEntries |= hasEntries;
        dueNanos = scope.nowNanos() + (hasEntries && busyTicks == BUSY_TICKS ? BUSY_GAP_NANOS : QUIET_GAP_NANOS);
    }

    void tick(int leader) {
        busyTicks = hasNewEntries ? Math.min(busyTicks + 1, BUSY_TICKS) : 0;
        hasNewEntries = false;
        long lateNanos = scope.nowNanos() - dueNanos;
        if (lateNanos >= 0) {
            dueNanos += lateNanos + Timing.TICK_NANOS;
            peers.probe(leader, lateNanos, unlessHeard());
        }
    }

    private Runnable unlessHeard() {
        long before = hearings;
        return () -> {
            if (hearings == before) {
                scope.run(giveUp);
            }
        };
    }
}
