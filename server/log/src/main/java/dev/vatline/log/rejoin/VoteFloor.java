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

    /** An override that has brought no leader lapses, so that it cannot meet a later outage. */
    private static final int OVERRIDE_TICKS = 600;

    private LogPosition position = LogPosition.ORIGIN;
    private LogPosition committed = LogPosition.ORIGIN;
    private @Nullable RejoinCheck again;
    private int strandedTicks;
    private long heardCommitIndex;
    private boolean wasOverridden;
    private int overrideTicksLeft;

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
        committed = committed.max(gate.answers().committed());
        position = position.max(gate.floor());
    }

    /** Takes an operator's word that the members which do not answer are gone. */
    public void override() {
        again = null;
        wasOverridden = true;
        overrideTicksLeft = OVERRIDE_TICKS;
    }

    /** Gives up what only the absent had, and nothing else. An override can have any replica elected, even a learner. */
    public void settleFor(RejoinCheck check) {
        committed = check.answers().committed();
        position = check.answers().best().last();
    }

    /** Whether an override is in force. It ends with the next leader. */
    public boolean isOverridden() {
        return overrideTicksLeft > 0;
    }

    public void heardOfLeader() {
        endOverride();
    }

    void endOverride() {
        overrideTicksLeft = 0;
    }

    /** Whether an operator has ever said to go on without the members that are absent. */
    boolean wasOverridden() {
        return wasOverridden;
    }

    /** A replica is stranded while it is below the floor and has no leader. */
    public void tick(boolean isStranded, Supplier<RejoinCheck> newGate, DesiredMembers wishes) {
        overrideTicksLeft = Math.max(overrideTicksLeft - 1, 0);
        strandedTicks = isStranded && !isOverridden() ? Math.min(strandedTicks + 1, PATIENCE_TICKS) : 0;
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
