package dev.vatline.node.ahead;

import dev.vatline.node.admin.EarlyPacketCounts.Outcome;

/**
 * A leader's saved warning that it may have sent a batch early that is not in its log. A successor that finds it must wait
 * for the keepers. So a leader lowers it, and stops running ahead, while one more fault could take the map down.
 */
final class AheadFlag {
    private enum State {
        DOWN,
        RISING,
        UP
    }

    private final AheadRows rows;
    private final long term;
    private final LeaderFinality finality;
    private final Fates fates;
    private State state = State.DOWN;

    AheadFlag(AheadRows rows, long term, LeaderFinality finality, Fates fates) {
        this.rows = rows;
        this.term = term;
        this.finality = finality;
        this.fates = fates;
    }

    /** Says whether the batch that is being sealed may send early. If the flag is down, that batch only raises it. */
    Outcome raise() {
        if (!mayFly()) {
            return Outcome.MAP_AT_RISK;
        }
        if (state == State.DOWN) {
            state = State.RISING;
            rows.raiseFlag(term);
            finality.setFlagUp(true);
            finality.whenFinal(() -> state = State.UP);
        }
        return state == State.UP ? Outcome.SENT : Outcome.STARTING;
    }

    /** Returns whether it has lowered the flag, which the next batch saves. */
    boolean lowerIfDue() {
        if (state != State.UP || mayFly() || !finality.areEarlyBatchesFinal()) {
            return false;
        }
        state = State.DOWN;
        rows.lowerFlagsThrough(term);
        finality.setFlagUp(false);
        return true;
    }

    private boolean mayFly() {
        return fates.areAllKeepersUp() && finality.isSpread();
    }
}
