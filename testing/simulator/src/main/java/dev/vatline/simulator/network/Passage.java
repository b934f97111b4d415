package dev.vatline.simulator.network;

/** The state of the route from one host to another. */
enum Passage {
    OPEN,
    /** Packets wait, and their connections never give up. */
    FROZEN,
    /** Packets wait until their connections give up. */
    BLOCKED
}
