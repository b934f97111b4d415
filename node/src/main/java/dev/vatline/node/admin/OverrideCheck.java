package dev.vatline.node.admin;

import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.node.charter.Charter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * An override says that the awaited nodes are gone. If one of them still answers the operator, and waits too or has a leader,
 * then only a link is cut, and both sides would go on.
 */
final class OverrideCheck {
    private static final Set<Role> RUNNING = Set.of(Role.WAITING, Role.CATCHING_UP, Role.FOLLOWER, Role.LEADER);

    private OverrideCheck() {}

    /** The nodes whose replica could go on under an override. A cut between them may be too recent for them to have noticed. */
    static List<Integer> present(int group, List<NodeReport> nodes) {
        return nodes.stream()
                .filter(node -> node.replicas().stream()
                        .anyMatch(replica -> replica.group() == group && RUNNING.contains(replica.role())))
                .map(NodeReport::node)
                .toList();
    }

    /** Why a group must not be overridden, by what its nodes have just said of themselves. */
    static Optional<String> objection(int group, List<NodeReport> nodes, IntFunction<String> nameOf) {
        Map<Integer, ReplicaReport> replicas = new TreeMap<>();
        nodes.forEach(node -> node.replicas().stream()
                .filter(replica -> replica.group() == group)
                .forEach(replica -> replicas.put(node.node(), replica)));
        for (var waiting : replicas.entrySet()) {
            for (int awaited : waiting.getValue().awaited()) {
                ReplicaReport other = replicas.get(awaited);
                if (other != null && (other.knowsLeader() || other.awaited().contains(waiting.getKey()))) {
                    return Optional.of(nameOf.apply(waiting.getKey()) + " waits for " + nameOf.apply(awaited)
                            + ", which is running, so an override could split " + Charter.show(group)
                            + " in two. Let them reach each other, or stop one of them and repeat this");
                }
            }
        }
        return Optional.empty();
    }
}
