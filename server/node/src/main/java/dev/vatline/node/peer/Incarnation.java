package dev.vatline.node.peer;

import java.util.List;

/**
 * What a process says of itself when it connects or is connected to.
 *
 * @param number drawn at its start
 * @param restoreMark drawn when its folder was restored from a backup, or {@link #UNKNOWN}
 * @param displaced processes that it knows to have lost their node's name to another
 */
public record Incarnation(long number, long restoreMark, List<Displaced> displaced) {
    public static final long UNKNOWN = 0;

    /** One process of a node. */
    public record Displaced(int node, long number) {}
}
