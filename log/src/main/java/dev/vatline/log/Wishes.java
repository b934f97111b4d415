package dev.vatline.log;

import java.util.List;

/** What a node has asked of its replica. It lasts across leaderships and openings of the disk. */
final class Wishes {
    /** The voters that the group should have, or none to leave it as it is. */
    List<Integer> members = List.of();

    int preferredLeader = Replica.NOBODY;

    /** Whether the node is about to stop. */
    boolean isRetiring;
}
