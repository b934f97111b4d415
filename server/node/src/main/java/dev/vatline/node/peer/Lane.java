package dev.vatline.node.peer;

import dev.vatline.platform.Precedence;

/** The connections between two nodes. Each is opened when it is first needed. */
public enum Lane {
    /** The {@link ControlPath}'s, which carries no data and belongs to no kernel's loop. */
    CONTROL(Precedence.REPLICA),
    /** Logs' traffic, kept apart so that a commit never waits behind a flood of calls. */
    REPLICATION(Precedence.REPLICA),
    /** Kernels' packets, and everything else. */
    LINKS(Precedence.NODE),
    /** Second copies of kernels' and logs' packets, which a packet lost on the other connection does not hold up. */
    COPIES(Precedence.CLIENT),
    /** This and the next two carry more copies of logs' packets, while packets are being lost between regions. */
    THIRD_COPIES(Precedence.CLIENT),
    FOURTH_COPIES(Precedence.CLIENT),
    FIFTH_COPIES(Precedence.CLIENT);

    /** Snapshots share the lane that is least often needed for anything else. */
    static final Lane BULK = FIFTH_COPIES;

    final Precedence precedence;

    Lane(Precedence precedence) {
        this.precedence = precedence;
    }
}
