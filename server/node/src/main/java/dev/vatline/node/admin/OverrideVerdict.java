package dev.vatline.node.admin;

import dev.vatline.base.Versions;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Message.Answer;
import dev.vatline.log.rejoin.OverrideQuorum;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whether a group may be overridden, and at what cost, by what its nodes have just said. The command and the node that it asks
 * each judge, since either may be of release 0.5.0.
 */
public final class OverrideVerdict {
    private final int group;
    private final AdminReply.Reports status;
    private final Map<Integer, ReplicaReport> replicas = new TreeMap<>();
    private final OverrideQuorum quorum;

    public OverrideVerdict(int group, AdminReply.Reports status) {
        this.group = group;
        this.status = status;
        Optional<ReplicaSet> seat = Stream.concat(Stream.of(status.keepers()), status.map().kernels().stream())
                .filter(each -> each.kernel() == group)
                .findFirst();
        List<Integer> holders = seat.map(ReplicaSet::holders).orElse(List.of());
        List<NodeReport> nodes = status.nodes().stream()
                .filter(node -> holders.contains(node.node()))
                .toList();
        nodes.forEach(node -> node.replicas().stream()
                .filter(replica -> replica.group() == group)
                .forEach(replica -> replicas.put(node.node(), replica)));
        Set<Integer> present = Set.copyOf(OverrideCheck.present(group, nodes));
        Map<Integer, Answer> answers = new TreeMap<>();
        replicas.forEach(
                (node, replica) -> replica.contents().ifPresent(contents -> answers.put(node, contents.log())));
        quorum = new OverrideQuorum(seat.map(each -> each.replicas().size()).orElse(0), holders, present, answers);
    }

    public List<Integer> holders() {
        return quorum.holders();
    }

    /** Those that the group would go on without. */
    public List<Integer> absent() {
        return quorum.absent();
    }

    /** Whether confirmed commits may be missing, or a machine that an empty folder replaces may be serving elsewhere. */
    public boolean risksLoss(List<String> destroyed) {
        return !quorum.holders().isEmpty()
                && (mayLackCommits()
                        || !hasMost(idsOf(destroyed))
                        || !mayHaveGoneOn(destroyed).isEmpty());
    }

    /** Whether enough replicas take part for any consent to let it go on. */
    public boolean isPossible() {
        return hasMost(quorum.empty());
    }

    /** The reply that stops the override, if there is one. A group that has no seat is refused elsewhere. */
    public Optional<AdminReply> objection(OverrideConsent consent) {
        for (String name : consent.destroyed()) {
            if (status.map().named(name) == null) {
                return refusal("the cluster has no node named " + Labels.printable(name));
            }
        }
        if (!risksLoss(consent.destroyed())) {
            return Optional.empty();
        }
        if (replicas.values().stream().anyMatch(replica -> replica.role() == Role.OPENING)) {
            return Optional.of(new AdminReply.Unavailable(
                    "a replica of %s is still reading its disk".formatted(ClusterMetadata.show(group))));
        }
        if (!isPossible()) {
            return refusal(
                    ("an override needs most of the replicas of %s, and those on %s take no part. Bring them back. For a"
                                    + " machine that is destroyed, start its node on an empty folder, and repeat this with --destroyed NODE")
                            .formatted(ClusterMetadata.show(group), names(absent())));
        }
        if (consent.acceptsDataLoss()) {
            return Optional.empty();
        }
        if (mayLackCommits()) {
            return refusal(summarizeLoss() + " If no node can bring them back, repeat this with --accept-data-loss");
        }
        if (hasMost(idsOf(consent.destroyed()))) {
            return refusal(
                    ("%s may have confirmed calls of %s after an override that the sound replica missed. Bring it back. If its"
                                    + " disk is destroyed, add it to --destroyed")
                            .formatted(names(mayHaveGoneOn(consent.destroyed())), ClusterMetadata.show(group)));
        }
        return refusal(
                ("the replicas of %s on %s are empty, and the machines that they replace may still be serving it. If those"
                                + " are destroyed, or never had a replica, repeat this with --destroyed NODE for each")
                        .formatted(ClusterMetadata.show(group), names(quorum.empty())));
    }

    /** What may be lost, in whole sentences. */
    public String describeLoss() {
        List<String> sentences = new ArrayList<>(List.of(summarizeLoss()));
        if (group != ClusterMetadata.KEEPERS) {
            sentences.add(
                    "If another kernel has had a call or an answer from those, this one stops for good."
                            + " With run_ahead, kernels that ran ahead of it may also undo calls that they have confirmed, to any of their vats.");
        } else {
            sentences.add(
                    "With run_ahead, if a kernel is lost too and is abandoned, those that ran ahead of it stop, since nobody can say whether its last calls count.");
        }
        if (replicas.values().stream().anyMatch(replica -> replica.contents().isEmpty())
                && status.clusterVersion() < Versions.V6) {
            sentences.add(
                    "A node of release 0.5.0 cannot say what a replica has, or pass that on, so upgrading the nodes that run may show that nothing is lost.");
        }
        if (!absent().isEmpty() && status.clusterVersion() >= Versions.V6) {
            sentences.add("Accepting the loss removes %s from it for good.".formatted(names(absent())));
        }
        return String.join(" ", sentences);
    }

    private String summarizeLoss() {
        return "%s %s the %s that it confirmed after entry %d of its log, since %s."
                .formatted(
                        ClusterMetadata.show(group),
                        isKnownToLackCommits() ? "will lose" : "may lose",
                        group == ClusterMetadata.KEEPERS ? "changes and audit entries" : "calls",
                        quorum.bestEnd().index(),
                        quorum.unsound().isEmpty()
                                ? "its folders are old"
                                : "no sound copy is known on " + names(quorum.unsound()));
    }

    private boolean hasMost(List<Integer> destroyed) {
        return quorum.hasMost(isUnborn() ? quorum.empty() : destroyed);
    }

    private List<Integer> mayHaveGoneOn(List<String> destroyed) {
        return isUnborn() ? List.of() : quorum.mayHaveGoneOn(idsOf(destroyed));
    }

    private boolean mayLackCommits() {
        return !isUnborn() && (!quorum.holdsEveryCommit() || isKnownToLackCommits());
    }

    private boolean isUnborn() {
        return contents().anyMatch(ReplicaReport.Contents::isUnborn)
                && contents().allMatch(each -> each.remembered().isEmpty());
    }

    private boolean isKnownToLackCommits() {
        return replicas.values().stream().anyMatch(ReplicaReport::refusesForLostHistory)
                || contents()
                        .flatMap(each -> each.remembered().stream())
                        .anyMatch(known -> !quorum.answers().isEmpty()
                                && quorum.bestEnd().isBehind(new LogPosition(known.index(), known.term())));
    }

    private Stream<ReplicaReport.Contents> contents() {
        return replicas.values().stream().flatMap(replica -> replica.contents().stream());
    }

    private List<Integer> idsOf(List<String> names) {
        return quorum.holders().stream()
                .filter(node -> names.contains(status.map().nameOf(node)))
                .toList();
    }

    private String names(List<Integer> nodes) {
        return nodes.stream().map(status.map()::nameOf).collect(Collectors.joining(", "));
    }

    private static Optional<AdminReply> refusal(String reason) {
        return Optional.of(new AdminReply.Refused(reason));
    }
}
