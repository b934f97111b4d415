package dev.vatline.cli.admin;

import dev.vatline.base.Versions;
import dev.vatline.log.Replica;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.OverrideConsent;
import dev.vatline.node.admin.OverrideVerdict;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline override}. */
@Command(
        name = "override",
        description = {
            "Resume a kernel whose replicas wait for a node that is gone for good.",
            "",
            "A replica that restarts cannot tell whether its disk has gone back in time, so it waits to hear from"
                    + " its peers. If you can bring the missing node back, even with an empty disk, do that."
                    + " Otherwise make sure that it is stopped: the replicas that answer go on without it."
                    + " It refuses if that node answers this command, or another node.",
            "",
            "It needs most of the replicas, and refuses unless their disks must have every commit. Where a machine is"
                    + " destroyed, start its node on an empty folder, and name it with --destroyed. Beside only one"
                    + " sound replica of three, name both of the others.",
            "",
            "A kernel whose only replica restarts, or most of whose replicas do, also waits for the map. Override"
                    + " that only if you know that its folders are the latest.",
            "",
            "The risk: no node can tell a folder that was put back from a copy, or has missed an earlier override, from"
                    + " a current one. Whatever only the missing nodes and such a folder had saved is lost."
        })
public final class OverrideCommand implements Callable<Integer> {
    private static final Duration RESUMING = Duration.ofSeconds(20);

    /** By now a kernel has stopped again, if another that is up remembers what it has lost. */
    private static final Duration ASKING_PEERS = Duration.ofSeconds(3);

    /** What the command asks of a cluster. Each call blocks. */
    interface Cluster {
        AdminReply override(int group, OverrideConsent consent);

        AdminReply ask(AdminRequest request);

        /** See {@link Operator#await}. */
        AdminReply.Reports await(Predicate<AdminReply.Reports> isDone, Duration limit) throws InterruptedException;
    }

    @Parameters(
            arity = "1..*",
            paramLabel = "KERNEL",
            description = "A kernel's number, or \"map\", as status names it.")
    private List<String> groups = new ArrayList<>();

    @Option(
            names = "--accept-risk",
            description = "Required: says that the folders which answer are their nodes' latest.")
    private boolean acceptsRisk;

    @Option(
            names = "--destroyed",
            split = ",",
            paramLabel = "NODE",
            description =
                    "Says that the disk which this node had is gone for good, so that nothing waits for it and its empty replacement counts.")
    private List<String> destroyed = new ArrayList<>();

    @Option(
            names = "--accept-data-loss",
            description =
                    "Go on though confirmed calls may be lost, and remove the missing nodes from each such kernel for good."
                            + " Run the command without this first: it says what may be lost.")
    private boolean acceptsDataLoss;

    @Mixin
    private Operator operator = new Operator();

    @Override
    public Integer call() throws InterruptedException {
        List<Integer> numbers = groups.stream().map(OverrideCommand::number).toList();
        if (!acceptsRisk && !acceptsDataLoss) {
            throw new IllegalArgumentException("if a waiting replica's disk is old, this loses saved calls."
                    + " Read `vatline override --help`, and then add --accept-risk");
        }
        override(
                numbers,
                new OverrideConsent(destroyed, acceptsDataLoss),
                new Cluster() {
                    @Override
                    public AdminReply override(int group, OverrideConsent consent) {
                        return operator.client().override(group, consent).join();
                    }

                    @Override
                    public AdminReply ask(AdminRequest request) {
                        return operator.client().ask(request).join();
                    }

                    @Override
                    public AdminReply.Reports await(Predicate<AdminReply.Reports> isDone, Duration limit)
                            throws InterruptedException {
                        return operator.await(isDone, limit);
                    }
                },
                System.out::println);
        return 0;
    }

    /** Tries every group, and throws unless all of them then serve. */
    static void override(List<Integer> groups, OverrideConsent consent, Cluster cluster, Consumer<String> out)
            throws InterruptedException {
        Map<Integer, List<Integer>> givenUp = announceLosses(groups, consent, cluster, out);
        Map<Integer, String> refusals = new HashMap<>();
        for (int group : groups) {
            try {
                var covered = new OverrideConsent(consent.destroyed(), givenUp.containsKey(group));
                cluster.override(group, covered).expect(AdminReply.Done.class);
            } catch (IllegalStateException refused) {
                refusals.put(group, String.valueOf(refused.getMessage()));
            }
        }
        AdminReply.Reports after = cluster.await(
                reports -> groups.stream()
                        .allMatch(group -> refusals.containsKey(group) || new Health(reports).lead(group) != null),
                RESUMING);
        if (!givenUp.isEmpty()) {
            after = cluster.await(_ -> false, ASKING_PEERS);
        }
        Health health = new Health(after);
        List<String> failures = new ArrayList<>();
        for (int group : groups) {
            if (health.lead(group) != null) {
                out.accept((refusals.containsKey(group) ? "Already serving: " : "No longer waiting: ")
                        + ClusterMetadata.show(group) + ".");
                expel(group, givenUp.getOrDefault(group, List.of()), after, cluster, out)
                        .ifPresent(failures::add);
            } else {
                failures.add(ClusterMetadata.show(group) + " is not serving: "
                        + refusals.getOrDefault(
                                group, "it was overridden, and `vatline status` says what it waits for now"));
            }
        }
        if (!failures.isEmpty()) {
            throw new IllegalStateException(String.join("; ", failures));
        }
    }

    /**
     * Returns the nodes that each group gives up, if it may lose anything and that is accepted. One that serves after an override may have been left by
     * an interrupted command, before its nodes were removed.
     */
    private static Map<Integer, List<Integer>> announceLosses(
            List<Integer> groups, OverrideConsent consent, Cluster cluster, Consumer<String> out) {
        AdminReply.Reports status = cluster.ask(new AdminRequest.Status()).expect(AdminReply.Reports.class);
        Map<Integer, List<Integer>> givenUp = new HashMap<>();
        for (int group : groups) {
            var verdict = new OverrideVerdict(group, status);
            Health.Lead lead = new Health(status).lead(group);
            if (lead == null && verdict.isPossible() && verdict.risksLoss(consent.destroyed())) {
                out.accept("At risk: " + verdict.describeLoss());
                givenUp.put(group, verdict.absent());
            } else if (lead != null
                    && Replica.isOverrideBetween(0, lead.report().term())) {
                givenUp.put(group, verdict.absent());
            }
        }
        return consent.acceptsDataLoss() ? givenUp : Map.of();
    }

    /** Returns why it failed, if it did. */
    private static Optional<String> expel(
            int group, List<Integer> nodes, AdminReply.Reports status, Cluster cluster, Consumer<String> out) {
        // One that takes part by now may only have missed a question.
        List<String> names = new OverrideVerdict(group, status)
                .absent().stream()
                        .filter(nodes::contains)
                        .map(status.map()::nameOf)
                        .toList();
        if (names.isEmpty()) {
            return Optional.empty();
        }
        String who = String.join(", ", names);
        if (status.clusterVersion() < Versions.V6) {
            out.accept("Before cluster version 6 nothing removes %s from %s. Never start that folder again."
                    .formatted(who, ClusterMetadata.show(group)));
            return Optional.empty();
        }
        AdminReply reply = cluster.ask(new AdminRequest.Amend(new MetadataChange.Expel(group, names)));
        if (reply instanceof AdminReply.Done) {
            out.accept("Removed %s from %s for good.".formatted(who, ClusterMetadata.show(group)));
            return Optional.empty();
        }
        return Optional.of("%s is not yet removed from %s, so repeat this once the map serves: %s"
                .formatted(who, ClusterMetadata.show(group), Labels.printable(reply.reason())));
    }

    private static int number(String group) {
        if (group.equalsIgnoreCase("map")) {
            return ClusterMetadata.KEEPERS;
        }
        if (!group.matches("[0-9]{1,5}")) {
            throw new IllegalArgumentException(group + " is neither a kernel's number nor \"map\"");
        }
        return Integer.parseInt(group);
    }
}
