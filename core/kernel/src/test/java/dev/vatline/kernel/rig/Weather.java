package dev.vatline.kernel.rig;

/** What can go wrong beneath the kernels. */
public enum Weather {
    /** Each link has a speed of its own, over three orders of magnitude. */
    UNEVEN_LINKS,
    LOSS,
    DUPLICATES,
    REORDERING,
    /** A link holds everything for a long stretch. */
    FREEZES,
    SLOW_COMMITS,
    CRASHES,
    SMALL_BUDGETS,
    TINY_CACHES,
    DISCONNECTS,
    TAKEOVERS,
    ENDED_VATS,
    /** A soft limit of a message or two. */
    PACING,
    /** A hard cap of a few messages. It would end clients, so such a run has none. */
    CUTS,
    /** Turns are parked at random, and an operator retries them. Only a run that asks for this has it. */
    BUGS,
    /** Vats move among the kernels all the time. Only a run that asks for this has it. */
    MOVES,
    /** Any work with a reference claims memory, and is often refused. Only a run that asks for this has it. */
    SCARCE_HEAP,
    /** Many reads of rows must wait for the disk. Only a run that asks for this has it. */
    SLOW_DISK,
    /** Now and then all the vats move at once. Only a run that asks for this has it. */
    HERDS
}
