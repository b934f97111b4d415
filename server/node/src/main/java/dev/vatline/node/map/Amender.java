package dev.vatline.node.map;

import dev.vatline.base.Versions;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.node.access.Token;
import dev.vatline.node.balance.Measurements;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Quota;
import dev.vatline.node.metadata.Zones;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap.Heir;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import dev.vatline.platform.wire.Retiree;
import dev.vatline.runtime.Callers;
import dev.vatline.runtime.Grant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Checks that an amendment is safe, and makes it. */
final class Amender {
    static final int MAX_NODES = 1 << 15;
    private static final int MAX_QUOTAS = 1000;
    private static final int MAX_PAUSES = 100;
    private static final int MAX_CALLERS = 100;

    /** Says why an amendment would be unsafe, or makes no sense. */
    static final class Objection extends Exception {
        Objection(String message) {
            super(message, null, false, false);
        }
    }

    private final MetadataDraft draft;
    private final CheckIns roll;
    private final TokenChanges tokens;
    private final Retirements retirements;

    private Amender(MetadataDraft draft, CheckIns roll) {
        this.draft = draft;
        this.roll = roll;
        tokens = new TokenChanges(draft);
        retirements = new Retirements(draft, roll);
    }

    static ClusterMetadata amend(ClusterMetadata metadata, MetadataChange amendment, CheckIns roll, Measurements loads)
            throws Objection {
        Amender amender = new Amender(new MetadataDraft(metadata), roll);
        switch (amendment) {
            case MetadataChange.Add add -> amender.add(add.name(), add.region(), add.zone(), add.address());
            case MetadataChange.Zone zone -> amender.assign(zone.nodes());
            case MetadataChange.Drain(String name) -> {
                amender.drain(amender.existing(name));
                amender.requireEnoughZones(metadata, name);
            }
            case MetadataChange.Replace replace -> {
                amender.replace(amender.existing(replace.dead()), replace.name(), replace.zone(), replace.address());
                amender.requireEnoughZones(metadata, replace.dead());
            }
            case MetadataChange.Accept accept -> requireMember(metadata, accept.name());
            case MetadataChange.Replicate it -> new ReplicaCounts(amender.draft, roll).raise(it);
            case MetadataChange.Expel it -> new ReplicaCounts(amender.draft, roll).expel(it, metadata);
            case MetadataChange.Found(String digest) -> amender.tokens.issueFirst(digest);
            case MetadataChange.Rekey(String oldDigest, String digest) -> amender.tokens.rekey(oldDigest, digest);
            case MetadataChange.Issue(Token token) -> amender.tokens.issue(token);
            case MetadataChange.Widen widen -> amender.tokens.widen(widen.more());
            case MetadataChange.Rate rate -> amender.tokens.limit(rate.holder(), rate.callsPerSecond());
            case MetadataChange.Revoke(String name) -> amender.tokens.revoke(name);
            case MetadataChange.Abandon(List<Integer> kernels, String region, var _) -> {
                amender.abandon(kernels);
                amender.abandonNodes(region);
                Planner.turnBack(amender.draft, roll);
            }
            case MetadataChange.Repaired(List<Integer> kernels) -> amender.repaired(kernels);
            case MetadataChange.Place(Placement placement) -> amender.place(placement);
            case MetadataChange.Pause pause -> amender.pause(pause);
            case MetadataChange.Callers callers -> amender.carry(callers);
            case MetadataChange.Retain(int days) -> amender.retain(days);
            case MetadataChange.Limit(Quota quota) -> amender.limit(quota);
            case MetadataChange.Raise raise -> {
                amender.draft.clusterVersion = Math.max(metadata.clusterVersion(), raise.version());
                raise.unclearNames().ifPresent(amender.draft.unclearNames::addAll);
            }
            case MetadataChange.Retire(List<Integer> kernels, String region) ->
                amender.retirements.start(kernels, region, loads);
            case MetadataChange.Keep(List<Integer> kernels) -> amender.retirements.cancel(kernels);
            case MetadataChange.Emptied(int kernel) -> amender.retirements.close(kernel);
        }
        return amender.draft.finish();
    }

    static void requireMember(ClusterMetadata metadata, String name) throws Objection {
        if (metadata.map().named(name) == null) {
            throw new Objection("the cluster has no node named " + Labels.printable(name));
        }
    }

    private void add(String name, String region, String zone, Address address) throws Objection {
        requireLabel("a node's name", name);
        requireLabel("a region's name", region);
        requireZoneName(zone);
        Optional<Member> known = find(name);
        if (known.isPresent()) {
            if (known.get().equals(new Member(known.get().id(), name, region, zone, address, Standing.ACTIVE))) {
                return;
            }
            throw new Objection(
                    "this cluster has, or once had, another node named %s: choose a new name".formatted(name));
        }
        for (Member node : draft.nodes) {
            boolean inUse = node.standing() == Standing.ACTIVE
                    || (node.standing() == Standing.DRAINING && roll.isPresent(node.id()));
            if (inUse && node.address().equals(address)) {
                throw new Objection("%s is the address of %s".formatted(address, node.name()));
            }
        }
        if (draft.nodes.size() >= MAX_NODES) {
            throw new Objection("a cluster can have had at most %d nodes".formatted(MAX_NODES));
        }

        draft.nodes.add(new Member(draft.nodes.size(), name, region, zone, address, Standing.ACTIVE));
        requireWholeZones();
    }

    private void assign(List<MetadataChange.Zone.Assignment> assignments) throws Objection {
        for (MetadataChange.Zone.Assignment assignment : assignments) {
            requireZoneName(assignment.zone());
            draft.put(existing(assignment.name()).inZone(assignment.zone()));
        }
        requireWholeZones();
    }

    private static void requireZoneName(String zone) throws Objection {
        if (!zone.isEmpty()) {
            requireLabel("a zone's name", zone);
        }
    }

    private void requireWholeZones() throws Objection {
        Optional<String> gap = new Zones(draft.nodes).describeGap();
        if (gap.isPresent()) {
            throw new Objection(gap.get());
        }
    }

    /** No node may leave if a group that outlives any one zone would then have its majority in one. */
    private void requireEnoughZones(ClusterMetadata old, String leaver) throws Objection {
        Zones before = new Zones(old.map().nodes());
        Zones after = new Zones(draft.nodes);
        for (ReplicaSet seat : draft.liveSeats()) {
            Optional<String> region = after.tooFewFor(seat);
            if (region.isPresent()
                    && before.tooFewFor(seat).isEmpty()
                    && retirements
                            .destinationOf(seat)
                            .filter(other -> !other.equals(region.get()))
                            .isEmpty()) {
                throw new Objection(
                        "without %1$s, %2$s would have too few zones, and the loss of one would stop %3$s: add a node in another zone first. To do without that zone, put %1$s in another with `vatline nodes zone`"
                                .formatted(leaver, region.get(), ClusterMetadata.show(seat.kernel())));
            }
        }
    }

    private void drain(Member node) throws Objection {
        if (node.standing() != Standing.ACTIVE) {
            return;
        }
        List<ReplicaSet> held = movableSeats(node);
        List<Member> others = draft.running(roll)
                .filter(other -> other.region().equals(node.region()) && other.id() != node.id())
                .toList();
        for (ReplicaSet seat : held) {
            // The map's replica, or a spread follower, goes to another region once no running node of its own can take
            // it.
            boolean canCross = draft.running(roll)
                    .filter(other -> !seat.replicas().contains(other.id()))
                    .anyMatch(other -> seat.kernel() == ClusterMetadata.KEEPERS
                            || Crossings.mayFollowFrom(draft, seat, node.id(), other.region()));
            if (!canCross
                    && seat.replicas().size() <= draft.layout.replicas()
                    && !willGoToItsHeir(seat, node)
                    && !canGoBack(seat, node)
                    && others.stream().allMatch(other -> seat.replicas().contains(other.id()))) {
                throw new Objection("no other running node in %s can take %s's replica of %s: add a node there first%s"
                        .formatted(
                                node.region(),
                                node.name(),
                                ClusterMetadata.show(seat.kernel()),
                                seat.kernel() == ClusterMetadata.KEEPERS ? "" : ", or see `vatline retire --help`"));
            }
        }
        draft.put(node.with(Standing.DRAINING));
    }

    /** Whether a silent node's replica will be free to leave its region once its spread kernel has been retired. */
    private boolean willGoToItsHeir(ReplicaSet seat, Member node) {
        return draft.replaced.get(seat.kernel()) instanceof Retiree retiree
                && draft.layout.placement() == Placement.SPREAD
                && !roll.isPresent(node.id())
                && seat.region().equals(node.region())
                && !draft.kernels().get(retiree.heir()).region().equals(node.region());
    }

    /** Whether a spread kernel that was moving to a silent node can keep one that it was leaving, in another region. */
    private boolean canGoBack(ReplicaSet seat, Member node) {
        return draft.layout.placement() == Placement.SPREAD
                && !roll.isPresent(node.id())
                && seat.leaving().stream()
                        .anyMatch(other -> draft.isActive(other)
                                && roll.isPresent(other)
                                && Crossings.isInAFreeRegion(draft, seat, other));
    }

    private void replace(Member dead, String name, String zone, Address address) throws Objection {
        if (dead.standing() == Standing.ACTIVE) {
            if (roll.isPresent(dead.id())) {
                throw new Objection(
                        "%s was heard from moments ago. If it is running, add the new node and then drain it"
                                .formatted(dead.name()));
            }
            if (find(name).isPresent()) {
                // No node joins, so this is only a drain.
                drain(dead);
            } else {
                movableSeats(dead);
                draft.put(dead.with(Standing.DRAINING));
            }
        }
        add(name, dead.region(), zone.isEmpty() ? dead.zone() : zone, address);
    }

    /** The groups that a node holds, each of which must be able to agree to let it go. */
    private List<ReplicaSet> movableSeats(Member node) throws Objection {
        List<ReplicaSet> held = draft.seats.stream()
                .filter(seat -> seat.replicas().contains(node.id()))
                .toList();
        for (ReplicaSet seat : held) {
            if (!Planner.canChange(seat, roll)) {
                throw new Objection(
                        "%s cannot leave while most replicas of %s are down: there would be nothing safe to copy"
                                .formatted(node.name(), ClusterMetadata.show(seat.kernel())));
            }
        }
        return held;
    }

    private void abandon(List<Integer> kernels) throws Objection {
        List<ReplicaSet> lost = new ArrayList<>();
        for (int kernel : new TreeSet<>(kernels)) {
            if (kernel >= draft.kernels().size()) {
                throw new Objection("there is no kernel " + kernel);
            }
            ReplicaSet seat = draft.kernels().get(kernel);
            if (Planner.isUp(seat, roll)) {
                throw new Objection(
                        "kernel %d is not lost: most of its replicas were heard from moments ago".formatted(kernel));
            }
            if (!seat.isGone()) {
                lost.add(seat);
            }
        }
        lost.forEach(seat -> draft.put(new ReplicaSet(seat.kernel(), seat.region(), List.of(), List.of())));
        retirements
                .abandon(lost.stream().map(ReplicaSet::kernel).collect(Collectors.toSet()))
                .forEach(kernel -> lost.add(draft.kernels().get(kernel)));
        List<ReplicaSet> survivors = draft.liveKernels();
        List<Integer> silent = survivors.stream()
                .filter(seat -> !Planner.isUp(seat, roll))
                .map(ReplicaSet::kernel)
                .toList();
        if (survivors.isEmpty()) {
            throw new Objection("no kernel would be left: restore a backup");
        }
        if (!silent.isEmpty()) {
            throw new Objection(
                    "every other kernel must take part, and these are down too: " + silent
                            + ". Name those as well if they are lost, or have lost history. One that only waits for a lost node needs `vatline override` instead");
        }
        for (ReplicaSet seat : lost) {
            draft.heirs.add(new Heir(
                    seat.kernel(),
                    survivors.get(draft.heirs.size() % survivors.size()).kernel(),
                    false));
            seat.holders().stream()
                    .map(draft.nodes::get)
                    .filter(node -> node.standing() == Standing.ACTIVE && !roll.isPresent(node.id()))
                    .forEach(node -> draft.put(node.with(Standing.DRAINING)));
        }
        draft.heirs.sort(Comparator.comparingInt(Heir::abandoned));
    }

    private void abandonNodes(String region) throws Objection {
        for (Member node : List.copyOf(draft.nodes)) {
            if (node.region().equals(region) && node.standing() == Standing.ACTIVE) {
                if (roll.isPresent(node.id())) {
                    throw new Objection(
                            "%s was heard from moments ago. If it has outlived its region, name the lost kernels instead"
                                    .formatted(node.name()));
                }
                draft.put(node.with(Standing.DRAINING));
            }
        }
    }

    /** A kernel that was abandoned during the repairs may have taken some of them with it. */
    private void repaired(List<Integer> kernels) throws Objection {
        if (draft.heirs.stream().anyMatch(heir -> !heir.isRepaired() && !kernels.contains(heir.abandoned()))) {
            throw new Objection("more kernels have been abandoned meanwhile");
        }
        draft.heirs.replaceAll(heir -> new Heir(heir.abandoned(), heir.kernel(), true));
    }

    private void place(Placement placement) throws Objection {
        Layout old = draft.layout;
        boolean spreads = placement != Placement.REGION;
        if (spreads == (old.placement() != Placement.REGION)) {
            return;
        }
        if (old.replicas() == 1) {
            throw new Objection(
                    "each kernel has one replica, so there is nothing to place. See `vatline replicas --help`");
        }
        Map<String, Long> running =
                draft.running(roll).collect(Collectors.groupingBy(Member::region, Collectors.counting()));
        if (spreads && running.size() < Placement.SPREAD_REGIONS) {
            throw new Objection("replicas that are spread need running nodes in %d regions, and there are some in %d"
                    .formatted(Placement.SPREAD_REGIONS, running.size()));
        }
        int share = Placement.shareOfRegion(old.replicas());
        if (spreads && running.values().stream().filter(nodes -> nodes >= share).count() < Placement.SPREAD_REGIONS) {
            throw new Objection("%d replicas that are spread need %d running nodes in each of three regions"
                    .formatted(old.replicas(), share));
        }
        for (ReplicaSet seat : draft.liveKernels()) {
            long nodes = running.getOrDefault(seat.region(), 0L);
            if (!spreads && nodes < old.replicas()) {
                throw new Objection(
                        "%d replicas need %d running nodes in each region, and %s has %d: add nodes there first"
                                .formatted(old.replicas(), old.replicas(), seat.region(), nodes));
            }
        }
        draft.layout = old.with(spreads ? Placement.SPREADING : Placement.REGION);
    }

    private Member existing(String name) throws Objection {
        return find(name)
                .orElseThrow(() -> new Objection("there is no node named %s".formatted(Labels.printable(name))));
    }

    private Optional<Member> find(String name) {
        return draft.nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }

    static void requireLabel(String what, String label) throws Objection {
        if (!Labels.isValid(label)) {
            throw new Objection("%s must be %s".formatted(what, Labels.RULE));
        }
    }

    private void carry(MetadataChange.Callers callers) throws Objection {
        requireVersionSix(draft);
        if (callers.holders().size() > MAX_CALLERS
                || !callers.holders().stream().allMatch(holder -> holder.matches(Grant.NAME_OR_PREFIX))) {
            throw new Objection("give up to %d holders' names, or prefixes that end in *".formatted(MAX_CALLERS));
        }
        boolean keeps = callers.isOnlyIfNone() && !draft.callers.holders().isEmpty();
        draft.callers = new Callers(keeps ? draft.callers.holders() : callers.holders(), draft.callers.methods())
                .withMethods(callers.methods());
    }

    private void retain(int days) throws Objection {
        requireVersionSix(draft);
        if (days < 1) {
            throw new Objection("keep recorded turns for at least a day");
        }
        draft.historyDays = days;
    }

    static void requireVersionSix(MetadataDraft draft) throws Objection {
        if (draft.clusterVersion < Versions.V6) {
            throw new Objection("this needs cluster version 6: see `vatline cluster-version`");
        }
    }

    private void pause(MetadataChange.Pause pause) throws Objection {
        if (draft.clusterVersion < Versions.V6) {
            throw new Objection("this needs cluster version 6: see `vatline cluster-version`");
        } else if (!pause.vats().matches(Grant.NAME_OR_PREFIX)) {
            throw new Objection("a pause is for a vat's name, or for a prefix that ends in *");
        } else if (!pause.isPaused()) {
            draft.paused.remove(pause.vats());
        } else if (!draft.paused.contains(pause.vats())) {
            if (draft.paused.size() >= MAX_PAUSES) {
                throw new Objection("a cluster can have at most %d pauses: use prefixes".formatted(MAX_PAUSES));
            }
            draft.paused.add(pause.vats());
        }
    }

    private void limit(Quota quota) throws Objection {
        if (!quota.vats().matches(Grant.NAME_OR_PREFIX)) {
            throw new Objection("a quota is for a vat's name, or for a prefix that ends in *");
        }
        draft.quotas.removeIf(old -> old.vats().equals(quota.vats()));
        if (quota.bytes() == 0) {
            return;
        } else if (quota.bytes() < Surroundings.LEAST_QUOTA_BYTES) {
            throw new Objection("a quota is at least %d KiB".formatted(Surroundings.LEAST_QUOTA_BYTES >> 10));
        } else if (draft.quotas.size() >= MAX_QUOTAS) {
            throw new Objection("a cluster can have at most %d quotas: use prefixes".formatted(MAX_QUOTAS));
        }
        draft.quotas.add(quota);
        draft.quotas.sort(Comparator.comparing(Quota::vats));
    }
}
