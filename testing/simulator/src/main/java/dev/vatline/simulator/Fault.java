package dev.vatline.simulator;

/** What a {@link FaultSchedule} can do. Each lasts for a random time, and is then undone. */
public enum Fault {
    /** Jitter, and the loss, duplication and reordering of packets. */
    WEATHER,
    /** A host's connections end, and lose what was in flight. */
    RESET,
    /** Hosts are split into two sides, or a region is cut off. */
    PARTITION,
    ONE_WAY_PARTITION,
    /** One host's packets to another are held, for up to half a minute. */
    FREEZE,
    PAUSE,
    /** A node is paused for half of the time, in spells of up to half a second. */
    STUTTER,
    /** A node's wall clock jumps by up to a minute, either way. */
    CLOCK_JUMP,
    /**
     * One node's wall clock, always the same one's, is wrong by seconds or by years. Often a node is killed at that
     * moment, so that the clock is wrong through an election or a start. A cluster's only node may believe it, since it has
     * no other clock to go by.
     */
    WRONG_CLOCK,
    /** A node's process is killed. */
    CRASH,
    /** A node loses power at one of its next writes or syncs. Unsynced writes are lost or torn. */
    POWER_LOSS,
    /** Every node loses power at once. */
    BLACKOUT,
    FULL_DISK,
    FAILED_SYNC,
    /** Each of a node's syncs takes up to a second longer. */
    SLOW_DISK,
    /** A node comes back with an empty disk. Where replicas are spread, it is often a whole region that does. */
    DESTROY,
    /** A node comes back with its disk as it was earlier. */
    OLD_DISK,
    /** A node comes back with damaged bytes on its disk. */
    CORRUPT;

    /** Whether it takes away synced data, which only another replica can give back. */
    public boolean losesData() {
        return this == DESTROY || this == OLD_DISK || this == CORRUPT;
    }
}
