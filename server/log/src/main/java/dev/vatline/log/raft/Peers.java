package dev.vatline.log.raft;

/** The way to a group's other replicas. */
public interface Peers {
    /**
     * What is known of the way that the snapshots of all groups take to one member.
     *
     * @param backlogBytes what has yet to leave
     * @param losses grows whenever parts may have been lost
     */
    record BulkWay(long backlogBytes, long losses) {
        public static final BulkWay CLEAR = new BulkWay(0, 0);
    }

    void send(int member, Message message);

    /** Asks for a sign of life from a member whose packet is so late. If none comes, {@code ifSilent} may run. It is only a hint. */
    default void probe(int member, long lateNanos, Runnable ifSilent) {}

    default BulkWay bulkWay(int member) {
        return BulkWay.CLEAR;
    }

    /** Whether a member's process does not answer, though its machine still takes packets for it. */
    default boolean isPaused(int member) {
        return false;
    }

    /** Whether any node of a member's region has just been heard. */
    default boolean isRegionHeard(int member) {
        return true;
    }
}
