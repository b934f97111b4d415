package dev.vatline.node.admin;

import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.wire.ClusterMap;
import java.util.ArrayList;
import java.util.HashMap;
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

    private static final int LOOKOUTS_PER_REGION = 6;

    private OverrideCheck() {}

    /** The nodes whose replica could go on under an override. A cut between them may be too recent for them to have noticed. */
    static List<Integer> present(int group, List<NodeReport> nodes) {
        return nodes.stream()
                .filter(node -> node.replicas().stream()
                        .anyMatch(replica -> replica.group() == group && RUNNING.contains(replica.role())))
                .map(NodeReport::node)
                .toList();
    }

    static List<Integer> silent(List<Integer> holders, List<NodeReport> nodes) {
        return holders.stream()
                .filter(holder -> nodes.stream().noneMatch(node -> node.node() == holder))
                .toList();
    }

    /** A few other nodes of each region, which may reach one that the asker does not. */
    static List<Integer> lookouts(ClusterMap map, int silent, int asker) {
        Map<String, Integer> counts = new HashMap<>();
        List<Integer> chosen = new ArrayList<>();
        for (ClusterMap.Member node : map.members()) {
            if (node.id() != silent
                    && node.id() != asker
                    && counts.merge(node.region(), 1, Integer::sum) <= LOOKOUTS_PER_REGION) {
                chosen.add(node.id());
            }
        }
        return chosen;
    }

    static String onlyCutOff(String node, String reachedBy) {
        return "%s is only cut off, since it answers %s. An override could lose calls that it has saved. Let the nodes reach it, or stop it and repeat this"
                .formatted(node, reachedBy);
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
                            + ", which is running, so an override could split " + ClusterMetadata.show(group)
                            + " in two. Let them reach each other, or stop one of them and repeat this");
                }
            }
        }
        return Optional.empty();
    }
}
