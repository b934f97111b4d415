package dev.vatline.log;

import java.util.List;

/**
 * What one replica knows of itself and its group.
 *
 * @param problem why it takes no part, in words for an operator, or empty
 * @param awaited the members whose answer it is waiting for at the gate
 * @param leader the member that it believes leads, or {@link Replica#NOBODY}
 * @param voters the voting members, as far as it knows them to be committed
 * @param followers empty unless it leads
 * @param logBytes the size of its log files
 * @param commits the batches that it has appended as leader since it was opened
 * @param syncs the syncs of its log since it was opened
 */
public record ReplicaStatus(
        Role role,
        String problem,
        List<Integer> awaited,
        int term,
        int leader,
        long lastIndex,
        long commitIndex,
        long checkpointIndex,
        List<Integer> voters,
        List<Integer> learners,
        List<Follower> followers,
        long logBytes,
        long commits,
        long syncs) {

    /** The status of a replica that is taking no part. */
    static ReplicaStatus absent(Role role, String problem) {
        return absent(role, problem, List.of(), 0);
    }

    /** The term is zero if the replica has no data. */
    static ReplicaStatus waiting(String problem, List<Integer> awaited, int term) {
        return absent(Role.WAITING, problem, awaited, term);
    }

    private static ReplicaStatus absent(Role role, String problem, List<Integer> awaited, int term) {
        return new ReplicaStatus(
                role, problem, awaited, term, Replica.NOBODY, 0, 0, 0, List.of(), List.of(), List.of(), 0, 0, 0);
    }

    public enum Role {
        /** It is reading its disk. */
        OPENING,
        /** It waits to hear from its peers: at the gate, or for its group's first election. */
        WAITING,
        /** It follows, but has less than it may once have acknowledged, or has no vote yet. */
        CATCHING_UP,
        FOLLOWER,
        LEADER,
        /** Its disk is full, failing or damaged. It keeps trying. */
        FAILED,
        CLOSED
    }

    /** What a leader knows of another member. */
    public record Follower(int member, boolean isCaughtUp) {}
}
