package dev.vatline.simulator.random;

/** What an operator does during a random run, at a random time among the faults. */
public enum Chore {
    /** Adds a node, which gets a kernel and some replicas. */
    ADD,
    /** Adds a node, and then drains a founder of its region. */
    DRAIN,
    /** Stops nodes cleanly, and starts them again. */
    STOP,
    /** Has the replicas of a node that is away for a second rebuilt elsewhere. */
    REBUILD,
    /** Revokes the token of a client that is connected. */
    REVOKE,
    /** Takes a backup. The programs then also go on in a cluster that is restored from it, and are judged there too. */
    BACK_UP
}
