package dev.vatline.node.peer;

/** The connections between two nodes. Each is opened when it is first needed. */
public enum Lane {
    /** Logs' traffic, kept apart so that a commit never waits behind a flood of calls. */
    REPLICATION,
    /** Kernels' packets, and everything else. */
    LINKS,
    /** Second copies of kernels' packets, which a packet lost on the other connection does not hold up. */
    COPIES
}
