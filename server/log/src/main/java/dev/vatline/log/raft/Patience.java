package dev.vatline.log.raft;

/**
 * Makes elections back off. A group that keeps electing is overloaded, and each new leader starts cold. So from the
 * third election in quick succession, each one doubles the timeouts, up to eight times. Ten calm seconds undo one.
 */
final class Patience {
    private static final int TICKS_PER_ELECTION = 100;
    private static final int FREE_ELECTIONS = 2;
    private static final int MAX_DOUBLINGS = 3;

    /** How long until all recent elections are forgotten. */
    private int ticksToCalm;

    void electionBegan() {
        ticksToCalm = Math.min(ticksToCalm + TICKS_PER_ELECTION, (FREE_ELECTIONS + MAX_DOUBLINGS) * TICKS_PER_ELECTION);
    }

    void tick() {
        ticksToCalm = Math.max(ticksToCalm - 1, 0);
    }

    boolean isStretched() {
        return stretch(1) > 1;
    }

    int stretch(int ticks) {
        return ticks << Math.max(Math.ceilDiv(ticksToCalm, TICKS_PER_ELECTION) - FREE_ELECTIONS, 0);
    }
}
