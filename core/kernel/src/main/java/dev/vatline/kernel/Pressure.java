package dev.vatline.kernel;

import dev.vatline.base.RowFetcher;

/** What a kernel cannot see for itself: the time that its work takes, and how fast its disk and its clients are. */
public interface Pressure {
    Pressure NONE = new Pressure() {};

    /** A steady clock, by which flows are charged for the processor. */
    default long nanos() {
        return 0;
    }

    default TimeWitness timeWitness() {
        return TimeWitness.NONE;
    }

    /** {@link Kernel#work} must follow the end of each of its fetches. */
    default RowFetcher rowFetcher() {
        return RowFetcher.NONE;
    }

    /** Whether the present {@link Kernel#work} has gone on for long enough. */
    default boolean isLate() {
        return false;
    }

    /** Whether flows whose last slice was heavy may go on now. The others always may. */
    default boolean admitsHeavyWork() {
        return true;
    }

    /**
     * Hears of each task's cost, which is zero unless it turned out to be heavy.
     *
     * @param bulkNanos the part of it that is for large values or slow turns, and not for many small rows
     */
    default void didHeavyWork(long costNanos, long bulkNanos) {}

    /** What a kernel with this share of the heap may take without a claim. All the node's kernels can take that much at once. */
    default long unclaimedBytes(long shareBytes) {
        return shareBytes / 4;
    }

    /**
     * Claims memory for heavy work, until the present batch has committed. If that is refused, the claimant must soon ask again.
     *
     * @param percent of what all the node's kernels have together
     */
    default boolean claimsHeap(long claimant, int percent) {
        return true;
    }

    /** How long each peer should leave between its packets to this kernel. It is zero unless its loop is short of time. */
    default int packetGapMillis() {
        return 0;
    }

    /** How long the oldest sealed batch has waited for its commit, or zero if none does. */
    default long committingNanos() {
        return 0;
    }

    /** Whether a commit takes so long that clients should be sent what is certain before it. */
    default boolean wantsPreviews() {
        return false;
    }

    /** What has been put out for one client, and is waiting for its socket. */
    default long unwrittenBytes(long connection) {
        return 0;
    }

    /** What has been put out for all clients, and is still in memory. */
    default long unwrittenBytes() {
        return 0;
    }

    /** Hears that a client is given nothing, since so much is in memory for others. */
    default void lacksRoomForClient() {}
}
