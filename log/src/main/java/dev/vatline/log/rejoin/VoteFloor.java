package dev.vatline.log.rejoin;

import dev.vatline.log.raft.LeaderState;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Message.Answer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The position below which a replica neither stands nor votes: the best log that it saw at the gate. The end of that
 * log may never have committed, and may since have been lost. So a replica that finds no leader asks everybody again,
 * and lowers its floor to what they have now, but never below what it knows to have committed.
 */
public final class VoteFloor {
    private static final int PATIENCE_TICKS = 20;

    private LogPosition position = LogPosition.ORIGIN;
    private LogPosition committed = LogPosition.ORIGIN;
    private @Nullable RejoinCheck again;
    private int strandedTicks;
    private long heardCommitIndex;
    private boolean wasRemoved;
    private boolean allowsStandIns;

    public boolean isAbove(LogPosition other) {
        return other.isBehind(position);
    }

    /** Whether a log is so far from what a leader last said was committed that the group could not lean on it. */
    public boolean isFarAbove(long lastIndex) {
        return heardCommitIndex - lastIndex > LeaderState.PENDING_ENTRIES;
    }

    public void heardOfCommit(long index) {
        heardCommitIndex = index;
    }

    public void raiseTo(RejoinCheck gate) {
        committed = committed.max(gate.committed());
        position = position.max(gate.floor());
    }

    /** For an operator's override. */
    public void remove() {
        position = LogPosition.ORIGIN;
        committed = LogPosition.ORIGIN;
        again = null;
        wasRemoved = true;
        allowsStandIns = true;
    }

    /** Whether an operator has said, since there was last a leader, that a voter which does not answer is gone. */
    boolean allowsStandIns() {
        return allowsStandIns;
    }

    public void heardOfLeader() {
        allowsStandIns = false;
    }

    /** Whether an operator has said to go on without the members that are absent. */
    boolean wasRemoved() {
        return wasRemoved;
    }

    /** A replica is stranded while it is below the floor and has no leader. */
    public void tick(boolean isStranded, Supplier<RejoinCheck> newGate, DesiredMembers wishes) {
        strandedTicks = isStranded ? Math.min(strandedTicks + 1, PATIENCE_TICKS) : 0;
        if (strandedTicks < PATIENCE_TICKS) {
            again = null;
            return;
        }
        again = again == null ? newGate.get() : again;
        again.ask(wishes);
    }

    public void receive(int member, Answer answer) {
        if (again != null) {
            again.receive(member, answer);
            if (again.isOpen()) {
                position = committed.max(again.floor());
                again = null;
                strandedTicks = 0;
            }
        }
    }
}
