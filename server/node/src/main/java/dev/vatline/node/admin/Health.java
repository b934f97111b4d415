package dev.vatline.node.admin;

import dev.vatline.base.Versions;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Workload;
import dev.vatline.kernel.Workload.LinkWait;
import dev.vatline.kernel.turn.Lag;
import dev.vatline.kernel.turn.Unanswered;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.Placement;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the nodes' reports mean for the cluster. */
public final class Health {
    /** A group's leader, and what it says. */
    public record Lead(int node, ReplicaReport report) {}

    /** More of one trouble than this share a line, so that a lost region does not bury everything else. */
    private static final int MOST_NAMED = 5;

    /** What a replica says of itself while it waits in its rejoin check. */
    private static final String RESTARTED = "has restarted";

    private final AdminReply.Reports reports;
    private final ClusterMap map;
    private final Map<Integer, NodeReport> byNode = new HashMap<>();
    private final Map<Integer, Lead> leads = new HashMap<>();

    public Health(AdminReply.Reports reports) {
        this.reports = reports;
        map = reports.map();
        for (NodeReport node : reports.nodes()) {
            byNode.put(node.node(), node);
            for (ReplicaReport replica : node.replicas()) {
                if (replica.isServing()) {
                    leads.merge(
                            replica.group(),
                            new Lead(node.node(), replica),
                            (one, other) -> one.report.term() >= other.report.term() ? one : other);
                }
            }
        }
    }

    /** Null if the node did not answer. */
    public @Nullable NodeReport node(int node) {
        return byNode.get(node);
    }

    public @Nullable Lead lead(int group) {
        return leads.get(group);
    }

    /** The term of each kernel that has a leader. */
    public Map<Integer, Integer> terms() {
        Map<Integer, Integer> terms = new HashMap<>();
        leads.forEach((group, lead) -> terms.put(group, lead.report.term()));
        terms.remove(ClusterMetadata.KEEPERS);
        return terms;
    }

    /**
     * The kernels that cannot go on without a region. The map alone does not say whether a replica that is on its way has
     * its vote yet, so a kernel with half of its holders there is lost if it has no leader.
     */
    public List<Integer> kernelsLostWith(String region) {
        return kernelsLostWith(node -> node.region().equals(region));
    }

    public List<Integer> kernelsLostWith(Predicate<ClusterMap.Member> isLost) {
        List<Integer> surely = map.kernelsLostWith(isLost);
        return map.liveKernels().stream()
                .filter(seat ->
                        surely.contains(seat.kernel()) || (lead(seat.kernel()) == null && hasLostHalf(seat, isLost)))
                .map(ClusterMap.ReplicaSet::kernel)
                .toList();
    }

    private boolean hasLostHalf(ClusterMap.ReplicaSet seat, Predicate<ClusterMap.Member> isLost) {
        long lost = seat.holders().stream().map(map::node).filter(isLost).count();
        return 2 * lost >= seat.holders().size();
    }

    public ClusterMap map() {
        return map;
    }

    /** Whether every kernel has a leader that is running it. */
    public boolean isServing() {
        return map.liveKernels().stream().allMatch(seat -> leads.containsKey(seat.kernel()));
    }

    /** Whether so few nodes answered that the others may be serving, out of the reach of the one that asked. */
    public boolean mayBeCutOff() {

        return !isServing() && 2L * byNode.size() <= map.members().size();
    }

    /** The tables of each kernel that is serving. */
    public List<Census> censuses() {
        return map.kernels().stream()
                .map(seat -> leads.get(seat.kernel()))
                .filter(Objects::nonNull)
                .map(lead -> lead.report.census())
                .filter(Objects::nonNull)
                .toList();
    }

    /** The cluster's latest moves, newest first. There are none while the map has no leader. */
    public List<ListedMove> moves() {
        Lead lead = lead(ClusterMetadata.KEEPERS);
        NodeReport keeper = lead == null ? null : node(lead.node);
        return keeper == null ? List.of() : keeper.activity().moves();
    }

    /** Whether each kernel is led by the node that the map prefers. */
    public boolean isEven() {
        return map.liveKernels().stream().allMatch(seat -> {
            Lead lead = lead(seat.kernel());
            return lead != null && lead.node == seat.replicas().getFirst();
        });
    }

    /** Whether every group has a leader, and at least so many voters, which have all caught up. */
    public boolean hasReplicas(int count) {
        return Stream.concat(Stream.of(reports.keepers()), map.liveKernels().stream())
                .allMatch(seat -> {
                    Lead lead = lead(seat.kernel());
                    return lead != null
                            && seat.replicas().size() >= count
                            && seat.replicas().stream()
                                    .map(this::node)
                                    .allMatch(node -> node != null
                                            && trouble(seat, node, lead).isEmpty());
                });
    }

    /** How many kernels are not yet meant to have their replicas where the placement has them. */
    public long misplaced() {
        return map.liveKernels().stream()
                .filter(seat -> !reports.placement().fits(seat, map.nodes()))
                .count();
    }

    /** The work that is left for an operator, in words. Time may not mend it, and nodes may be stopped. */
    public List<String> waitingWork() {
        return waitingWork(
                total(Census::parkedTurns),
                total(Census::failures),
                movesVats() ? "roughly, since vats are moving, " : "");
    }

    /** Whether a vat may have been in two kernels, or in none, when they reported. Their counts then do not add up. */
    public boolean movesVats() {
        return reports.nodes().stream()
                .flatMap(node -> node.activity().kernels().stream())
                .anyMatch(Workload::movesVats);
    }

    /** As {@link #waitingWork()}, with counts that were made by id. */
    public List<String> waitingWork(long parked, long failures) {
        return waitingWork(parked, failures, "");
    }

    private List<String> waitingWork(long parked, long failures, String caveat) {
        List<String> work = new ArrayList<>();
        if (parked > 0) {
            String behind = movesVats()
                    ? ""
                    : ", with %d more waiting behind them".formatted(total(Census::stalledTurns) - parked);
            work.add(caveat + "parked turns: %d%s. See `vatline parked`".formatted(parked, behind));
        }
        if (failures > 0) {
            work.add(caveat + "failures that nobody observed: %d. See `vatline failures`".formatted(failures));
        }
        if (total(Census::anomalies) > 0) {
            work.add("frames that named something which does not exist: %d. See \"Lost history\" in the manual"
                    .formatted(total(Census::anomalies)));
        }
        unanswered(Unanswered::isStuck).forEach(work::add);
        farLags(lag -> !lag.subscriber().isEmpty()).forEach(work::add);
        ArchiveReport.gap(reports).ifPresent(work::add);
        if (isServing() && stalledLinks().isEmpty()) {
            addLongWaits("calls wait long between kernels", LinkWait::millis, work);
            addLongWaits("vats are slowed, since they send more than gets through", LinkWait::crowdedMillis, work);
        }
        return work;
    }

    private Stream<String> farLags(Predicate<Lag> isNews) {
        return reports.nodes().stream()
                .flatMap(node -> node.activity().kernels().stream())
                .flatMap(kernel -> kernel.lags().orElse(List.of()).stream())
                .collect(Collectors.toMap(
                        lag -> lag.topic() + " " + lag.subscriber(), lag -> lag, Lag::plus, TreeMap::new))
                .values()
                .stream()
                .filter(isNews.and(Lag::isFar))
                .map(lag -> Labels.printable(
                        ("entries of the topic %s that %s: %d, the oldest for %d s%s. They count toward their vats' quotas, and those of"
                                        + " an ended vat hold up its kernel's retirement. See `vatline topics`")
                                .formatted(
                                        lag.topic(),
                                        lag.subscriber().isEmpty()
                                                ? "wait for a first subscriber"
                                                : lag.subscriber() + " has not read",
                                        lag.entries(),
                                        lag.ageMillis() / 1000,
                                        lag.trouble().isEmpty() ? "" : ", because of " + lag.trouble())));
    }

    private Stream<String> unanswered(Predicate<Unanswered> isNews) {
        return reports.nodes().stream()
                .flatMap(node -> node.activity().kernels().stream())
                .flatMap(kernel -> kernel.unanswered().stream())
                .filter(isNews)
                .sorted(Comparator.comparingLong(Unanswered::ageMillis).reversed())
                .map(calls -> Labels.printable("calls that the %s %s has not answered: %d, the oldest for %d s%s"
                        .formatted(
                                calls.isService() ? "service" : "session",
                                calls.name(),
                                calls.calls(),
                                calls.ageMillis() / 1000,
                                calls.trouble().isEmpty() ? "" : ", because " + calls.trouble())));
    }

    private long total(ToLongFunction<Census> table) {
        return censuses().stream().mapToLong(table).sum();
    }

    /** All that is wrong or unfinished with nodes and replicas, in words. When there is nothing, any one node may be stopped. */
    public List<String> problems() {
        List<String> problems = new ArrayList<>();
        problems.addAll(CertificateWarnings.problems(reports));
        addSilentNodes(problems);
        addLeaderlessGroups(problems);
        addStalledLinks(problems);
        if (!map.unrepaired().isEmpty()) {
            problems.add(
                    "calls may still wait for kernels that were abandoned. If `vatline abandon` has stopped, run it again");
        }
        map.replaced().keySet().stream()
                .filter(this::isBeingRetired)
                .forEach(kernel -> problems.add(describeRetirement(kernel)));
        if (misplaced() > 0 || reports.placement() == Placement.SPREADING) {
            problems.add("the placement is changing to %s, and %d kernels have a replica yet to move"
                    .formatted(reports.placement() == Placement.REGION ? "region" : "spread", misplaced()));
        }
        problems.addAll(new ZoneWarnings(reports).problems());
        for (Member node : map.nodes()) {
            NodeReport report = node(node.id());
            if (node.standing() == Standing.DRAINING) {
                problems.add(node.name() + " is being drained");
            }
            if (report != null && !report.clock().trouble().isEmpty()) {
                problems.add(node.name() + " " + report.clock().trouble());
            }
            if (report != null && report.mapVersion() != map.version()) {
                problems.add("%s has version %d of the map, not %d"
                        .formatted(node.name(), report.mapVersion(), map.version()));
            }
        }
        if (wantsMoves()) {
            problems.addAll(0, newFolders().toList());
        }
        addProblems(reports.keepers(), problems);
        map.kernels().forEach(seat -> addProblems(seat, problems));
        return problems;
    }

    /** What is wrong or unfinished with one node's replicas. */
    public List<String> problemsOf(String name) {
        Member member = map.named(name);
        NodeReport node = member == null ? null : node(member.id());
        if (node == null) {
            return member == null ? List.of() : List.of(name + " does not answer");
        }
        List<String> problems = new ArrayList<>();
        Stream.concat(Stream.of(reports.keepers()), map.kernels().stream())
                .filter(seat -> seat.replicas().contains(node.node()))
                .forEach(seat -> addProblem(seat, node, problems));
        return problems;
    }

    /** What an operator should know, beside what there is to mend. */
    public List<String> notices() {
        Stream<String> ofTime = reports.nodes().stream()
                .flatMap(node -> node.clock().kernels().stream())
                .filter(ClockReport.KernelTime::isAhead)
                .map(ClockReport.KernelTime::describe);
        Stream<String> ofInboxes = reports.nodes().stream()
                .flatMap(node -> node.activity().kernels().stream())
                .flatMap(kernel -> kernel.inboxes().stream())
                .filter(Workload.Inbox::isFarBehind)
                .sorted(Comparator.comparingLong(Workload.Inbox::waiting).reversed())
                .map(inbox -> "the vat %s is %d messages behind. See `vatline vats --by backlog`"
                        .formatted(Labels.printable(inbox.load().name()), inbox.waiting()));
        return Stream.of(
                        consequences().stream(),
                        loneReplicas(),
                        fullDisks(),
                        newFolders().filter(_ -> !wantsMoves()),
                        skippedSearches(),
                        reports.pauses().stream()
                                .map(vats -> "%1$s is paused, until `vatline resume '%1$s'`"
                                        .formatted(Labels.printable(vats))),
                        new UpgradeProgress(reports).notice().stream(),
                        new UpgradeProgress(reports).olderClients().stream(),
                        new ZoneWarnings(reports).notices().stream(),
                        CertificateWarnings.notices(reports).stream(),
                        ofTime,
                        ofInboxes,
                        unanswered(Unanswered::isSlow),
                        farLags(lag -> lag.subscriber().isEmpty()))
                .flatMap(Function.identity())
                .toList();
    }

    /** Whether an operator has asked for something that a new folder may hold up. */
    private boolean wantsMoves() {
        return misplaced() > 0
                || !new ZoneWarnings(reports).isSettled()
                || map.replaced().keySet().stream().anyMatch(this::isBeingRetired)
                || map.nodes().stream().anyMatch(node -> node.standing() == Standing.DRAINING);
    }

    /** The names of those whose data folders an operator has yet to accept. There are none while the map has no leader. */
    public List<String> nodesOnNewFolders() {
        Lead lead = lead(ClusterMetadata.KEEPERS);
        return Optional.ofNullable(lead == null ? null : node(lead.node))
                .flatMap(NodeReport::newFolders)
                .orElse(List.of())
                .stream()
                .map(map::nameOf)
                .toList();
    }

    private Stream<String> newFolders() {
        return nodesOnNewFolders().stream()
                .map(name ->
                        ("%1$s runs on a new data folder, which can hold up moves of replicas. If its volume is not mounted,"
                                        + " mount that and restart it. If its disk was replaced, run `vatline nodes accept %1$s`")
                                .formatted(name));
    }

    private Stream<String> skippedSearches() {
        return reports.nodes().stream()
                .flatMap(node -> node.skippedSearch().stream()
                        .map(why -> "%s skipped its last search for deadlocks: %s. Run `vatline cycles --collect`"
                                .formatted(map.nameOf(node.node()), Labels.printable(why))));
    }

    private Stream<String> loneReplicas() {
        return reports.replication().stream()
                .filter(it -> it.replicas() == 1 && !it.isDevelopment() && reports.clusterVersion() >= Versions.V6)
                .map(
                        _ ->
                                "each kernel has one replica, so a lost or old disk loses confirmed calls. Run `vatline replicas 3`");
    }

    private Stream<String> fullDisks() {
        List<String> full = reports.nodes().stream()
                .filter(node -> node.disk().isNearlyFull())
                .sorted(Comparator.comparingInt(NodeReport::node))
                .map(node -> "%s (%d%% free)"
                        .formatted(
                                map.nameOf(node.node()),
                                100 * node.disk().freeBytes() / node.disk().totalBytes()))
                .toList();
        return full.isEmpty() ? Stream.of() : Stream.of("these disks are nearly full: " + someOf(full));
    }

    /** What the faults mean for calls. */
    private List<String> consequences() {
        List<String> consequences = new ArrayList<>();
        long stopped = map.liveKernels().stream()
                .filter(seat -> lead(seat.kernel()) == null)
                .count();
        if (mayBeCutOff()) {
            consequences.add(
                    "the node that was asked reaches too few to tell a cut from an outage, so ask another: the rest may be serving");
        } else if (stopped > 0) {
            consequences.add("calls to the vats of %s wait with their senders until there is a leader"
                    .formatted(stopped == 1 ? "one kernel" : stopped + " kernels"));
        }
        List<String> exposed = map.liveKernels().stream()
                .filter(this::hasNoSpareReplica)
                .map(seat -> String.valueOf(seat.kernel()))
                .toList();
        if (!exposed.isEmpty()) {
            consequences.add("one more loss stops these kernels: " + someOf(exposed));
        }
        return consequences;
    }

    /** A kernel with one replica never has a spare, which is no news. */
    private boolean hasNoSpareReplica(ReplicaSet seat) {
        Lead lead = lead(seat.kernel());
        return lead != null
                && seat.replicas().size() > 1
                && seat.holders().stream()
                                .map(this::node)
                                .filter(node -> node != null
                                        && trouble(seat, node, lead).isEmpty())
                                .count()
                        <= seat.replicas().size() / 2 + 1;
    }

    /** Whether a retirement has work left. It has again if a vat was made in the kernel just as that was closed. */
    public boolean isBeingRetired(int kernel) {
        return map.isBeingRetired(kernel) || (map.isReplaced(kernel) && vatsIn(kernel) > 0);
    }

    /** Zero while it has no leader. */
    public long vatsIn(int kernel) {
        Lead lead = lead(kernel);
        Census census = lead == null ? null : lead.report().census();
        return census == null ? 0 : census.vats();
    }

    /** The share of a core that a kernel's vats take. One that has no leader may be the busiest of all, and counts as that. */
    public double coresOf(int kernel) {
        return reports.nodes().stream()
                .flatMap(node -> node.activity().kernels().stream())
                .filter(workload -> workload.kernel() == kernel)
                .mapToDouble(Workload::cores)
                .max()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private String describeRetirement(int kernel) {
        long vats = vatsIn(kernel);
        String region = map.kernel(map.destinationOf(kernel)).region();
        String start = "kernel %d is being retired".formatted(kernel);
        if (vats > 0) {
            return start + ", and has " + vats + (vats == 1 ? " vat" : " vats") + " left to move";
        }
        return region.equals(map.kernel(kernel).region())
                ? start
                : start + ", and has yet to reach the nodes of " + region;
    }

    private void addSilentNodes(List<String> problems) {
        Map<String, List<Member>> byRegion = map.members().stream()
                .filter(node -> node(node.id()) == null)
                .collect(Collectors.groupingBy(Member::region, LinkedHashMap::new, Collectors.toList()));
        byRegion.forEach((region, silent) -> {
            if (silent.size() > MOST_NAMED) {
                problems.add("%d nodes in %s do not answer: %s"
                        .formatted(
                                silent.size(), region, firstOf(silent.stream().map(Member::name))));
            } else {
                silent.forEach(node -> problems.add(node.name() + " does not answer at " + node.address()));
            }
        });
    }

    private void addLeaderlessGroups(List<String> problems) {
        int keepers = reports.keepers().kernel();
        if (lead(keepers) == null) {
            problems.add(ClusterMetadata.show(keepers) + " has no leader");
            addLostMainRegion(problems);
        }
        List<Integer> leaderless = map.liveKernels().stream()
                .map(ReplicaSet::kernel)
                .filter(kernel -> lead(kernel) == null)
                .toList();
        if (leaderless.size() > MOST_NAMED) {
            problems.add("%d kernels have no leader: %s".formatted(leaderless.size(), firstOf(leaderless.stream())));
        } else {
            leaderless.forEach(kernel -> problems.add(ClusterMetadata.show(kernel) + " has no leader"));
        }
    }

    /** The survivor cannot tell that region's loss from a cut, so no override goes on with it alone. */
    private void addLostMainRegion(List<String> problems) {
        String main = ClusterMetadata.mainRegion(reports.keepers(), map);
        List<Integer> there = reports.keepers().replicas().stream()
                .filter(node -> map.node(node).region().equals(main))
                .toList();
        if (!there.isEmpty() && there.stream().allMatch(node -> node(node) == null)) {
            problems.add(
                    "most of the map's replicas are in %s, on %s. If they are gone for good, start one of those nodes with an empty folder, run `vatline override map --accept-data-loss`, and then `vatline abandon --kernel` for the kernels that are lost"
                            .formatted(main, names(there)));
        }
    }

    /** A link to a kernel that has no leader is no further news. */
    private List<String> stalledLinks() {
        List<String> stalled = new ArrayList<>();
        for (NodeReport node : reports.nodes()) {
            for (NodeReport.StalledLink link : node.stalledLinks()) {
                Lead sender = lead(link.from());
                Lead receiver = lead(link.to());
                if (sender != null
                        && receiver != null
                        && (sender.node == node.node() || receiver.node == node.node())) {
                    stalled.add("from kernel %d on %s to kernel %d on %s"
                            .formatted(
                                    link.from(),
                                    names(List.of(sender.node)),
                                    link.to(),
                                    names(List.of(receiver.node))));
                }
            }
        }
        return stalled;
    }

    private void addStalledLinks(List<String> problems) {
        List<String> stalled = stalledLinks();
        if (!stalled.isEmpty()) {
            problems.add("calls have not got through for %d seconds or more: %s"
                    .formatted(NodeReport.StalledLink.SECONDS, someOf(stalled)));
        }
    }

    /** Links that move, but too slowly. Very many can lead to one kernel, so the receivers are named. */
    private void addLongWaits(String trouble, Function<LinkWait, Long> millis, List<String> work) {
        Map<Integer, Long> millisByReceiver = reports.nodes().stream()
                .flatMap(node -> node.activity().kernels().stream())
                .flatMap(kernel -> kernel.longestWait().stream())
                .filter(wait -> millis.apply(wait) >= NodeReport.StalledLink.SECONDS * 1000L)
                .collect(Collectors.toMap(LinkWait::receiver, millis, Math::max, TreeMap::new));
        List<String> waits = millisByReceiver.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(wait -> "%d s for kernel %d".formatted(wait.getValue() / 1000, wait.getKey()))
                .toList();
        if (!waits.isEmpty()) {
            work.add("%s: %s. See `vatline vats --by cpu`".formatted(trouble, someOf(waits)));
        }
    }

    static String someOf(List<String> all) {
        return all.size() > MOST_NAMED ? firstOf(all.stream()) : String.join(", ", all);
    }

    private static String firstOf(Stream<?> many) {
        return many.limit(MOST_NAMED).map(String::valueOf).collect(Collectors.joining(", ", "", " and more"));
    }

    private void addProblems(ReplicaSet seat, List<String> problems) {
        String group = ClusterMetadata.show(seat.kernel());
        if (!seat.leaving().isEmpty()) {
            problems.add("%s is moving from %s to %s".formatted(group, names(seat.leaving()), names(seat.replicas())));
        }
        int wanted = reports.replication().map(AdminReply.Replication::replicas).orElse(0);
        if (!seat.isGone() && seat.replicas().size() < wanted) {
            problems.add(
                    ("%s has only %d of its %d replicas. Add a node, or start one that an override removed from it on an"
                                    + " empty folder and run `vatline nodes accept`")
                            .formatted(group, seat.replicas().size(), wanted));
        }
        seat.replicas().stream()
                .map(this::node)
                .filter(Objects::nonNull)
                .forEach(node -> addProblem(seat, node, problems));
    }

    private void addProblem(ReplicaSet seat, NodeReport node, List<String> problems) {
        String trouble = trouble(seat, node, lead(seat.kernel()));
        if (!trouble.isEmpty() || isWarming(seat, node)) {
            problems.add("%s on %s %s"
                    .formatted(
                            ClusterMetadata.show(seat.kernel()),
                            map.nameOf(node.node()),
                            trouble.isEmpty() ? "is warming up" : trouble));
        }
    }

    private static boolean isWarming(ReplicaSet seat, NodeReport node) {
        return node.replicas().stream().anyMatch(replica -> replica.group() == seat.kernel() && replica.isWarming());
    }

    private String trouble(ReplicaSet seat, NodeReport node, @Nullable Lead lead) {
        ReplicaReport replica = node.replicas().stream()
                .filter(candidate -> candidate.group() == seat.kernel())
                .findFirst()
                .orElse(null);
        if (replica == null) {
            return "has not started";
        }
        if (replica.role() == Role.WAITING && !replica.awaited().isEmpty()) {
            String doubt = replica.problem().contains(RESTARTED) ? RESTARTED : "cannot elect a leader";
            String waiting = (replica.term() == 0 ? "has no data yet" : doubt) + ", and waits to hear from "
                    + names(replica.awaited());
            return lead != null ? waiting : waiting + ". If that node is gone for good, see `vatline override --help`";
        }
        if (replica.role() == Role.CATCHING_UP || replica.role() == Role.OPENING) {
            return "is catching up";
        }
        if (!replica.problem().isEmpty()) {
            return (replica.isServing() ? "is held up: " : "takes no part: ") + replica.problem();
        }
        return lead != null && lead.report.lagging().contains(node.node()) ? "is behind its leader" : "";
    }

    private String names(List<Integer> nodes) {
        return nodes.stream().map(map::nameOf).collect(Collectors.joining(", "));
    }
}
