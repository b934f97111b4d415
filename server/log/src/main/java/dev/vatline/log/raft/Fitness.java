package dev.vatline.log.raft;

/** How well a replica would lead now, from best to worst. Only voluntary handovers heed it, and never an election. */
public enum Fitness {
    /** Its machine has lately run it without stalls. */
    STEADY,
    USUAL,
    /** Its node is still warming the code that a leader runs. */
    COLD,
    /** Its machine keeps stalling it. */
    SLOW;

    /** Whether a leader should keep its place rather than give it to a replica that is like this. */
    public boolean isUnfitBeside(Fitness leader) {
        return compareTo(COLD) >= 0 && compareTo(leader) > 0;
    }
}
