package dev.vatline.log.raft;

import java.util.function.Consumer;

/** The way to a group's other replicas. */
public interface Peers {
    void send(int member, Message message);

    /** Asks for a sign of life from a member whose packet is so late. If none comes, {@code ifSilent} may run. It is only a hint. */
    default void probe(int member, long lateNanos, Runnable ifSilent) {}

    /** Whether a member's process does not answer, though its machine still takes packets for it. */
    default boolean isPaused(int member) {
        return false;
    }

    /** Asks the keepers for a permit, or for {@link Permit#NONE}. If they answer, {@code then} gets the one that stands, as of some time after this call. */
    default void askKeepers(Permit wanted, Consumer<Permit> then) {}

    /** Whether any node of a member's region has just been heard. */
    default boolean isRegionHeard(int member) {
        return true;
    }
}
