package dev.vatline.node.charter;

/** Where a kernel's followers live. Its leader is always meant to be in the kernel's own region. */
public enum Placement {
    /** Beside the leader. A commit is quick, and the kernel is lost with its region. */
    REGION,
    /** One in each of three regions. A commit costs a round trip to the nearest, and a region can be lost. */
    SPREAD
}
