package dev.vatline.node.admin;

import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.wire.ClusterMap.Member;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Whether a cluster may be founded, by what its nodes have just said of themselves. */
record FoundingCheck(AdminReply.Reports reports) {
    static final String UNRESTORED =
            "the configuration names a backup, and no node has it: stop the nodes, and run `vatline restore` first";

    /** Whether no node that answered has a past, or has taken part in any election. */
    boolean areAllEmpty() {
        return !reports.nodes().isEmpty()
                && reports.nodes().stream().noneMatch(NodeReport::hasPast)
                && nodesWith(replica -> replica.term() > 0 || isUnread(replica)).isEmpty();
    }

    /** Why its map may not hold a first election now. A term of the keepers alone is no past: that founding may have been cut short. */
    Optional<AdminReply> objection() {
        List<String> old = nodes(node -> node.hasPast()
                || node.replicas().stream()
                        .anyMatch(each -> each.group() != ClusterMetadata.KEEPERS && each.term() > 0));
        if (!old.isEmpty()) {
            return Optional.of(new AdminReply.Unavailable("the cluster has run before, as the data of "
                    + Health.someOf(old) + " shows, and its map has no leader"));
        }
        Set<Integer> answered = reports.nodes().stream().map(NodeReport::node).collect(Collectors.toSet());
        List<String> silent = reports.map().nodes().stream()
                .filter(node -> !answered.contains(node.id()))
                .map(Member::name)
                .toList();
        if (!silent.isEmpty()) {
            return notYet("there is no answer from " + Health.someOf(silent));
        }
        List<String> unread = nodesWith(FoundingCheck::isUnread);
        return unread.isEmpty()
                ? Optional.empty()
                : notYet("the data folder is not read yet on " + Health.someOf(unread));
    }

    private static Optional<AdminReply> notYet(String reason) {
        return Optional.of(new AdminReply.Unavailable("every founder must show that it is empty, and " + reason));
    }

    private static boolean isUnread(ReplicaReport replica) {
        return replica.role() == Role.OPENING || replica.role() == Role.FAILED;
    }

    private List<String> nodesWith(Predicate<ReplicaReport> test) {
        return nodes(node -> node.replicas().stream().anyMatch(test));
    }

    private List<String> nodes(Predicate<NodeReport> test) {
        return reports.nodes().stream()
                .filter(test)
                .map(NodeReport::node)
                .map(node -> reports.map().node(node).name())
                .toList();
    }
}
