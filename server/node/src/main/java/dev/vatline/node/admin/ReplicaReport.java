package dev.vatline.node.admin;

import dev.vatline.kernel.Census;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.log.raft.Message;
import dev.vatline.node.peer.Progress;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a node says of one of its replicas.
 *
 * @param isServing whether it leads, and its kernel or keeper is running
 * @param isWarming whether its node is still preparing the code that it would run as the leader
 * @param problem why it takes no part, or empty
 * @param awaited the nodes that it waits for at the gate
 * @param lagging the followers that are behind or silent, if it leads
 * @param commits since it was opened, as are {@code syncs}
 * @param census null unless it is a kernel that is serving
 * @param contents empty while it reads its disk, and from release 0.5.0
 * @param earlyPackets empty until its kernel has had a packet for a neighbour or from one
 */
public record ReplicaReport(
        int group,
        Role role,
        boolean isServing,
        boolean knowsLeader,
        boolean isWarming,
        int term,
        String problem,
        List<Integer> awaited,
        List<Integer> lagging,
        long commitIndex,
        long logBytes,
        long commits,
        long syncs,
        @Nullable Census census,
        Optional<Contents> contents,
        Optional<EarlyPacketCounts> earlyPackets) {
    /**
     * What an override would go on from.
     *
     * @param remembered the last commit that the keepers are known to remember
     * @param isUnborn whether they have said that the kernel has confirmed nothing
     */
    public record Contents(Message.Answer log, boolean isUnborn, Optional<Progress> remembered) {}

    /** The words in the problem of such a leader, whichever release found it. */
    public static final String LOST_HISTORY = "has lost history";

    /** Why it cannot take its part in commits now, or empty. */
    public String unreadiness() {
        if (!problem.isEmpty()) {
            return problem;
        }
        if (isWarming && !isServing) {
            return "warming up";
        }
        if (isServing || (role == Role.FOLLOWER && knowsLeader)) {
            return "";
        }
        return role == Role.FOLLOWER || role == Role.LEADER
                ? "no leader is ready"
                : roleName().replace('_', ' ');
    }

    /** Whether it leads, and so has all that is left of its kernel, but will not serve that. */
    public boolean refusesForLostHistory() {
        return role == Role.LEADER && !isServing && problem.contains(LOST_HISTORY);
    }

    public String roleName() {
        return role.name().toLowerCase(Locale.ROOT);
    }
}
