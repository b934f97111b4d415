package dev.vatline.log.raft;

/** The way to a group's other replicas. */
public interface Peers {
    void send(int member, Message message);

    /** Asks for a sign of life from a member whose packet is so late. If none comes, {@code ifSilent} may run. It is only a hint. */
    default void probe(int member, long lateNanos, Runnable ifSilent) {}

    /** Whether a member's process does not answer, though its machine still takes packets for it. */
    default boolean isPaused(int member) {
        return false;
    }

    /** Whether any node of a member's region has just been heard. */
    default boolean isRegionHeard(int member) {
        return true;
    }
}
