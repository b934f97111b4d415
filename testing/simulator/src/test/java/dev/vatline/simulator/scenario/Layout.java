package dev.vatline.simulator.scenario;

/** Where a scenario's actors live. */
enum Layout {
    /** Vats of one kernel. No link lies between them, so faults of the network do nothing. */
    ONE_KERNEL,
    /** Vats in a kernel and a region each. */
    SPREAD,
    /** The same, but after each action every node loses power, and starts again from its disk. */
    RESTARTING,
    /** Spread, but A is a client. */
    CALLER_OUTSIDE,
    /** Clients in a region each. */
    ALL_OUTSIDE;

    boolean isClient(String actor) {
        return this == ALL_OUTSIDE || (this == CALLER_OUTSIDE && actor.equals("A"));
    }
}
