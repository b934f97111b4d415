package dev.vatline.node.map;

import dev.vatline.base.Names;
import dev.vatline.node.balance.Balancer;
import dev.vatline.node.balance.Decision;
import dev.vatline.node.balance.DiskRoom;
import dev.vatline.node.balance.LoadTable;
import dev.vatline.node.balance.Measurements;
import dev.vatline.node.balance.Rests;
import dev.vatline.node.balance.Shift;
import dev.vatline.node.balance.VatBalancer;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.load.ShedOrder;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.metadata.Zones;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes the metadata one step toward what it should be: no replica on a dead or draining node or a full disk, kernels for new nodes, and an
 * even spread of load and then of replicas. A replica leaves its region only as {@link Crossings} says, or when its kernel changes region.
 * Every move keeps to the rule of {@link Zones}.
 *
 * <p>A wrong guess about who is dead costs copying and nothing else: each group changes its own members through its log.
 */
final class Planner {
    /** How many replicas one node copies at a time. */
    private static final int MAX_ARRIVING = 4;

    private static final String TOO_MANY_LEADS = "its node led more than its share of kernels";

    private final MetadataDraft draft;
    private final CheckIns roll;
    private final Retirements retirements;
    private final Zones zones;
    private final Map<String, List<Integer>> usableByRegion = new LinkedHashMap<>();
    private final int[] replicasOn;
    private final int[] ledBy;
    private final int[] arrivingAt;

    private final LoadTable loads;
    private final DiskRoom room;
    private final List<Decision> decisions = new ArrayList<>();

    private Planner(MetadataDraft draft, CheckIns roll, Measurements measurements, Rests rests) {
        this.draft = draft;
        this.roll = roll;
        retirements = new Retirements(draft, roll);
        zones = new Zones(draft.nodes);
        replicasOn = new int[draft.nodes.size()];
        ledBy = new int[draft.nodes.size()];
        arrivingAt = new int[draft.nodes.size()];
        for (Member node : draft.nodes) {
            if (isUsable(node.id())) {
                usableByRegion
                        .computeIfAbsent(node.region(), _ -> new ArrayList<>())
                        .add(node.id());
            }
        }
        draft.liveSeats().forEach(seat -> count(seat, 1));
        loads = new LoadTable(
                usableByRegion,
                draft.liveSeats(),
                measurements,
                draft.layout.placement(),
                rests.resting(roll.nowMillis()));
        room = loads.room();
    }

    /** Returns what it moved. */
    static List<Decision> step(MetadataDraft draft, CheckIns roll, Measurements measurements, Rests rests) {
        Planner planner = new Planner(draft, roll, measurements, rests);
        planner.callOff();
        planner.evacuate();
        planner.fill();
        planner.followHeirs();
        planner.cross();
        planner.bringHome();
        planner.separate();
        planner.makeRoom();
        for (Decision decision : Balancer.decide(planner.loads, planner.zones, draft.liveSeats(), roll.isCalm())) {
            if (roll.allows(decision.shift().result())) {
                planner.enter(decision);
            }
            rests.moved(decision.shift().seat().kernel(), roll.nowMillis());
            if (planner.loads.slowness(decision.shift().from()) > 1) {
                rests.relieved(decision.shift().from(), roll.nowMillis());
            }
        }
        planner.swapLeaders();
        draft.layout = draft.layout.raisedTo(roll.leastRoom(draft.nodes));
        for (String region : planner.usableByRegion.keySet()) {
            planner.addKernels(region);
            planner.evenReplicas(region);
            planner.moveLeaders(region);
        }
        planner.removeDrained();
        return planner.decisions;
    }

    /** Says which kernels should give vats away. It comes before a {@link #step}, since vats are cheaper to move than kernels. */
    static List<ShedOrder> shed(
            MetadataDraft draft, CheckIns roll, Measurements measurements, Rests rests, VatBalancer vats) {
        return roll.isCalm()
                ? vats.decide(
                        new Planner(draft, roll, measurements, rests).loads, draft.liveKernels(), roll.nowMillis())
                : List.of();
    }

    /**
     * Calls off the moves into a region whose nodes have just been abandoned. That cannot wait for a {@link #step}: if they
     * returned first, the kernels would arrive, and have nowhere to go from there.
     */
    static void turnBack(MetadataDraft draft, CheckIns roll) {
        Planner planner = new Planner(draft, roll, new Measurements(), new Rests());
        for (ReplicaSet before : draft.liveKernels()) {
            for (int node : before.replicas()) {
                if (!draft.isActive(node)
                        && !roll.isPresent(node)
                        && planner.usable(draft.regionOf(node)).isEmpty()) {
                    ReplicaSet seat = draft.kernels().get(before.kernel());
                    planner.stillAtHand(seat, node).ifPresent(to -> draft.put(new Shift(seat, node, to).result()));
                }
            }
        }
    }

    /** Gives each group the replicas that it lacks, where there are nodes for them. */
    static void fill(MetadataDraft draft, CheckIns roll) {
        new Planner(draft, roll, new Measurements(), new Rests()).fill();
    }

    /** The map goes to six in one step or not at all, since four or five would stop with a region that three outlive. */
    static void resizeKeepers(MetadataDraft draft, CheckIns roll) {
        KeeperCount count = new KeeperCount(draft, roll);
        if (draft.seats.getFirst().replicas().size() != count.wanted()) {
            new Planner(draft, roll, new Measurements(), new Rests()).resizeKeepers(count);
        }
    }

    /** Whether enough of a group is up for it to change its members. */
    static boolean canChange(ReplicaSet seat, CheckIns roll) {
        long present = seat.holders().stream().filter(roll::isPresent).count();
        return 2 * present > seat.replicas().size();
    }

    /** Whether a kernel can serve, as far as the keepers know. */
    static boolean isUp(ReplicaSet seat, CheckIns roll) {
        return canChange(seat, roll)
                && !roll.hasLostHistory(seat.kernel())
                && !roll.isStuck(seat)
                && !roll.isUndecided(seat.kernel());
    }

    private void callOff() {
        for (ReplicaSet seat : draft.liveSeats()) {
            new Retreats(draft, roll).of(seat).ifPresent(back -> replace(seat, back));
        }
    }

    private void resizeKeepers(KeeperCount count) {
        ReplicaSet keepers = draft.seats.getFirst();
        int wanted = count.wanted();
        if (keepers.replicas().size() > wanted && canChange(keepers, roll)) {
            replace(keepers, count.shrunk(keepers, wanted));
        } else if (keepers.replicas().size() < wanted && isSteady(keepers)) {
            Optional<ReplicaSet> larger = Optional.of(keepers);
            for (int size = keepers.replicas().size(); size < wanted; size++) {
                larger = larger.flatMap(this::withNewcomer);
            }
            larger.filter(seat -> count.havePlacesForSix(seat.replicas())).ifPresent(seat -> replace(keepers, seat));
        }
    }

    private void evacuate() {
        for (ReplicaSet seat : draft.liveSeats()) {
            Optional<Integer> unfit = seat.replicas().stream()
                    .filter(node -> roll.isDead(node) || !draft.isActive(node))
                    .min(Comparator.comparing(roll::isPresent));
            // This overtakes a move that is under way, which may be waiting for that very node.
            if (unfit.isPresent() && canChange(seat, roll)) {
                int from = unfit.get();
                String region = draft.regionOf(from);
                successor(seat, from, region)
                        .filter(to -> arrivingAt[to] < MAX_ARRIVING)
                        .or(() -> stillAtHand(seat, from)
                                .filter(to -> !roll.isPresent(from)
                                        || draft.regionOf(to).equals(region)))
                        .ifPresent(to -> make(
                                new Shift(seat, from, to),
                                draft.isActive(from) ? "its node is dead" : "its node is being removed"));
            }
        }
    }

    /** A node that the group was leaving, to which it can go back. Replicas that are spread must stay so. */
    private Optional<Integer> stillAtHand(ReplicaSet seat, int lost) {
        String lostRegion = draft.regionOf(lost);
        return seat.leaving().stream()
                .filter(node -> {
                    String region = draft.regionOf(node);
                    return usable(region).contains(node)
                            && !roll.isExpelled(node, seat.kernel())
                            && zones.mayTakeOver(seat, lost, region).test(node)
                            && (region.equals(lostRegion)
                                    || draft.layout.placement() != Placement.SPREAD
                                    || Crossings.isInAFreeRegion(draft, seat, node));
                })
                .findFirst();
    }

    private void fill() {
        for (ReplicaSet before : draft.liveSeats()) {
            ReplicaSet seat = before;
            while (seat.replicas().size() < draft.layout.replicas() && isSteady(seat)) {
                Optional<ReplicaSet> larger = withNewcomer(seat);
                if (larger.isEmpty()) {
                    break;
                }
                replace(seat, larger.get());
                seat = larger.get();
            }
        }
    }

    private Optional<ReplicaSet> withNewcomer(ReplicaSet seat) {
        return regionsForNewcomer(seat).stream()
                .flatMap(region -> usable(region).stream()
                        .filter(node -> !seat.replicas().contains(node) && !roll.isExpelled(node, seat.kernel()))
                        .filter(zones.mayJoin(seat.replicas(), region))
                        .filter(node -> mayBeAmong(seat.replicas(), node) && room.fits(seat, node))
                        .min(fewest(replicasOn))
                        .stream())
                .findFirst()
                .map(node -> new ReplicaSet(
                        seat.kernel(),
                        seat.region(),
                        Stream.concat(seat.replicas().stream(), Stream.of(node)).toList(),
                        seat.leaving()));
    }

    /**
     * The best first. A spread kernel has a third of its replicas in each of three regions. The keepers are in as many as there are, and
     * of two, one has most.
     */
    private List<String> regionsForNewcomer(ReplicaSet seat) {
        boolean isKeepers = seat.kernel() == ClusterMetadata.KEEPERS;
        List<String> held = seat.replicas().stream().map(draft::regionOf).toList();
        if (!isKeepers && draft.layout.placement() == Placement.REGION) {
            return List.of(held.getFirst());
        }
        int share = Placement.shareOfRegion(Math.max(draft.layout.replicas(), held.size() + 1));
        ToIntFunction<String> rank = region -> {
            int count = Collections.frequency(held, region);
            return !isKeepers ? -count : count < share ? count : held.size() + share - count;
        };
        return usableByRegion.keySet().stream()
                .filter(region -> isKeepers || Collections.frequency(held, region) < share)
                .sorted(Comparator.comparingInt(rank).thenComparing(region -> !region.equals(seat.region())))
                .toList();
    }

    /** A closed kernel goes to its heir's region. A spread one is just led there, which {@link #bringHome} sees to. */
    private void followHeirs() {
        for (ReplicaSet seat : draft.liveKernels()) {
            retirements.destinationOf(seat).ifPresent(region -> {
                if (draft.layout.placement() != Placement.REGION || areAllIn(region, seat.holders())) {
                    retirements.arrive(seat, region);
                } else {
                    moveWhole(seat, region);
                }
            });
        }
    }

    /** All replicas go at once, because a group that spans two regions commits nothing once either is lost. */
    private void moveWhole(ReplicaSet seat, String region) {
        List<Integer> replicas = chooseReplicas(region);
        if (!replicas.isEmpty()
                && seat.leaving().isEmpty()
                && isUp(seat, roll)
                && replicas.stream().noneMatch(node -> roll.isExpelled(node, seat.kernel()))) {
            List<Integer> leaving = seat.replicas().stream()
                    .filter(node -> !replicas.contains(node))
                    .toList();
            replace(seat, new ReplicaSet(seat.kernel(), seat.region(), replicas, leaving));
        }
    }

    private boolean areAllIn(String region, List<Integer> nodes) {
        return nodes.stream().allMatch(node -> draft.regionOf(node).equals(region));
    }

    private void cross() {
        Crossings crossings = new Crossings(draft, roll, List.copyOf(usableByRegion.keySet()));
        for (ReplicaSet seat : draft.liveSeats()) {
            boolean isFollowingItsHeir = retirements
                    .destinationOf(seat)
                    .filter(region -> areAllIn(region, seat.replicas()))
                    .isPresent();
            if (canChange(seat, roll) && !isFollowingItsHeir) {
                crossings
                        .next(seat, isSteady(seat))
                        .ifPresent(crossing -> crossing.regions().stream()
                                .flatMap(region -> successor(seat, crossing.from(), region).stream())
                                .findFirst()
                                .filter(to -> arrivingAt[to] < MAX_ARRIVING)
                                .ifPresent(to -> make(new Shift(seat, crossing.from(), to), crossing.reason())));
            }
        }
        crossings.finishSpreading();
    }

    /** A spread kernel that has changed its region is still led in the old one, and may have no replica in the new. */
    private void bringHome() {
        for (ReplicaSet seat : draft.liveKernels()) {
            int leader = seat.replicas().getFirst();
            if (draft.layout.placement() == Placement.SPREAD
                    && !draft.regionOf(leader).equals(seat.region())
                    && isSteady(seat)) {
                seat.replicas().stream()
                        .filter(usable(seat.region())::contains)
                        .findFirst()
                        .or(() -> successor(seat, leader, seat.region()).filter(to -> arrivingAt[to] < MAX_ARRIVING))
                        .ifPresent(to -> make(new Shift(seat, leader, to), "it was led outside its region"));
            }
        }
    }

    /** Parts replicas that share a zone, as they may once nodes have been given zones, or a region has gained one. */
    private void separate() {
        for (ReplicaSet seat : draft.liveSeats()) {
            if (isSteady(seat)) {
                zones.misplaced(seat)
                        .ifPresent(from -> emptiest(
                                        draft.regionOf(from),
                                        seat,
                                        from,
                                        zones.isBetterThan(from, seat).and(to -> room.fits(seat, to)))
                                .filter(to -> arrivingAt[to] < MAX_ARRIVING)
                                .ifPresent(to ->
                                        make(new Shift(seat, from, to), "its replicas belong in different zones")));
            }
        }
    }

    /** Takes one replica at a time off each disk that is nearly full, the largest that another node has room for. */
    private void makeRoom() {
        usableByRegion.forEach((region, nodes) -> {
            if (!nodes.stream().allMatch(room::isTight)) {
                nodes.stream().filter(room::isNearlyFull).forEach(from -> relieve(from, region));
            }
        });
    }

    private void relieve(int from, String region) {
        List<ReplicaSet> held = draft.liveSeats().stream()
                .filter(seat -> seat.holders().contains(from))
                .toList();
        if (held.stream().anyMatch(seat -> seat.leaving().contains(from))) {
            return;
        }
        held.stream()
                .filter(this::isSteady)
                .sorted(Comparator.comparingLong(room::sizeOf).reversed())
                .flatMap(seat -> emptiest(
                        region,
                        seat,
                        from,
                        zones.mayTakeOver(seat, from, region)
                                .and(to -> room.fitsWell(seat, to) && arrivingAt[to] < MAX_ARRIVING))
                        .map(to -> new Shift(seat, from, to))
                        .stream())
                .findFirst()
                .ifPresent(shift -> make(shift, "its node's disk was nearly full"));
    }

    /** A region gets a new kernel only when it has no closed one left, so kernels never outnumber its most nodes' shares. */
    private void addKernels(String region) {
        long wanted = (long) usable(region).size() * draft.layout.kernelsPerNode();
        long existing = retirements.countKernels(region);
        while (existing < wanted) {
            List<Integer> replicas = chooseReplicas(region);
            if (replicas.isEmpty()) {
                return;
            }
            Optional<ReplicaSet> reopened = retirements.reopenIn(region);
            if (reopened.isPresent()) {
                ReplicaSet seat = reopened.get();
                count(seat, 1);
                if (draft.layout.placement() == Placement.REGION && !areAllIn(region, seat.replicas())) {
                    moveWhole(seat, region);
                }
                existing = retirements.countKernels(region);
            } else if (draft.kernels().size() < Names.MAX_KERNELS) {
                draft.addKernel(region, replicas);
                count(draft.seats.getLast(), 1);
                existing++;
            } else {
                return;
            }
        }
    }

    /** The nodes for one more kernel of a region, or none if there are too few. */
    private List<Integer> chooseReplicas(String region) {
        List<Integer> replicas = new ArrayList<>();
        List<ReplicaSet> sharing = kernelsOnTheNextLoop();
        Set<Integer> crowded =
                sharing.stream().map(seat -> seat.replicas().getFirst()).collect(Collectors.toSet());
        int[] followers = new int[replicasOn.length];
        if (draft.layout.kernelsPerNode() > 1) {
            sharing.forEach(seat -> seat.replicas().stream().skip(1).forEach(node -> followers[node]++));
        }
        usable(region).stream()
                .filter(node -> mayBeAmong(replicas, node))
                .min(Comparator.comparing(room::isTight)
                        .thenComparing(loads::isAvoided)
                        .thenComparing(node -> crowded.contains(node) || ledBy[node] >= draft.layout.kernelsPerNode())
                        .thenComparing(fewest(ledBy)))
                .ifPresent(replicas::add);
        for (String other : followerRegions(region)) {
            usable(other).stream()
                    .filter(node -> !replicas.contains(node))
                    .filter(zones.mayJoin(replicas, other))
                    .filter(node -> mayBeAmong(replicas, node))
                    .min(Comparator.comparing(loads::isAvoided)
                            .thenComparingInt(node -> followers[node])
                            .thenComparing(fewest(replicasOn)))
                    .ifPresent(replicas::add);
        }
        return replicas.size() < draft.layout.replicas() ? List.of() : replicas;
    }

    /** Whether new folders would still have only a minority of a kernel's replicas. */
    private boolean mayBeAmong(List<Integer> replicas, int node) {
        return !roll.hasNewFolder(node)
                || 2 * (replicas.stream().filter(roll::hasNewFolder).count() + 1) < draft.layout.replicas();
    }

    /** Those with which the next new kernel would share a thread, on any node that has both. */
    private List<ReplicaSet> kernelsOnTheNextLoop() {
        int loops = draft.layout.kernelsPerNode();
        int next = ClusterMetadata.loopOf(draft.kernels().size(), loops);
        return draft.liveKernels().stream()
                .filter(seat ->
                        ClusterMetadata.loopOf(seat.kernel(), loops) == next && !retirements.isClosed(seat.kernel()))
                .toList();
    }

    private List<String> followerRegions(String region) {
        int followers = draft.layout.replicas() - 1;
        return switch (draft.layout.placement()) {
            case REGION -> Collections.nCopies(followers, region);
            case SPREAD, SPREADING -> {
                List<String> three = Stream.concat(
                                usableByRegion.keySet().stream()
                                        .filter(other -> !other.equals(region)
                                                && usable(other).size() >= draft.layout.nodesPerRegion())
                                        .limit(Placement.SPREAD_REGIONS - 1),
                                Stream.of(region))
                        .toList();
                yield three.size() < Placement.SPREAD_REGIONS
                        ? List.of()
                        : IntStream.range(0, followers)
                                .mapToObj(step -> three.get(step % three.size()))
                                .toList();
            }
        };
    }

    /** Takes one replica from each of the fullest nodes. It goes zone by zone, since a small zone's may have to stay fuller. */
    private void evenReplicas(String region) {
        int least =
                usable(region).stream().mapToInt(node -> replicasOn[node]).min().orElseThrow();
        usable(region).stream()
                .collect(Collectors.groupingBy(
                        node -> draft.nodes.get(node).zone(), LinkedHashMap::new, Collectors.toList()))
                .forEach((_, zone) -> withMost(replicasOn, zone).stream()
                        .filter(from -> replicasOn[from] - least >= 2)
                        .forEach(this::giveReplica));
    }

    /** A leader goes if that evens the leads too, or as the last resort if it leaves them no further apart. */
    private void giveReplica(int from) {
        Predicate<Shift> isLead = shift -> shift.kind() == ListedMove.Kind.LEADER;
        Predicate<Shift> needsLead = shift -> ledBy[from] - ledBy[shift.to()] >= 2;
        Predicate<Shift> allowsLead = shift -> arrivingAt[from] == 0
                && (ledBy[from] > ledBy[shift.to()] || leadInReturn(shift).isPresent());
        draft.kernels().stream()
                .filter(seat -> seat.replicas().contains(from))
                .flatMap(seat ->
                        successor(seat, from, draft.regionOf(from)).map(to -> new Shift(seat, from, to)).stream())
                .filter(shift ->
                        replicasOn[from] - replicasOn[shift.to()] >= 2 && arrivingAt[shift.to()] < MAX_ARRIVING)
                .filter(isLead.negate().or(needsLead).or(allowsLead))
                .filter(this::mayEven)
                .max(Comparator.comparing(shift -> isLead.test(shift) == needsLead.test(shift)))
                .ifPresent(shift -> {
                    Optional<Shift> back = isLead.test(shift) ? leadInReturn(shift) : Optional.empty();
                    make(shift, "its node had more than its share of replicas");
                    back.ifPresent(swap -> make(swap, TOO_MANY_LEADS));
                });
    }

    /** Where two nodes lead as many kernels, the one that gains a lead must pass another back. */
    private Optional<Shift> leadInReturn(Shift shift) {
        return draft.liveKernels().stream()
                .filter(seat -> seat.replicas().getFirst() == shift.to()
                        && seat.replicas().contains(shift.from()))
                .map(seat -> new Shift(seat, shift.to(), shift.from()))
                .filter(swap -> ledBy[swap.from()] == ledBy[swap.to()] && mayEven(swap))
                .findFirst();
    }

    /** Copies kernels to the idlest nodes, when no swap of a leader with its own follower can help. */
    private void moveLeaders(String region) {
        if (usable(region).stream().anyMatch(node -> arrivingAt[node] > 0)) {
            return;
        }
        for (int from : withMost(ledBy, usable(region))) {
            int to = Collections.min(usable(region), fewest(ledBy));
            if (ledBy[from] - ledBy[to] < 2 || arrivingAt[to] >= MAX_ARRIVING) {
                return;
            }
            draft.liveKernels().stream()
                    .filter(seat -> seat.replicas().getFirst() == from
                            && !seat.replicas().contains(to))
                    .map(seat -> new Shift(seat, from, to))
                    .filter(this::mayEven)
                    .flatMap(this::copiesFor)
                    .findFirst()
                    .ifPresent(copy -> {
                        make(copy, TOO_MANY_LEADS);
                        if (copy.from() != from) {
                            make(new Shift(copy.result(), from, to), TOO_MANY_LEADS);
                        }
                    });
        }
    }

    /** A new leader that may not replace the old one replaces the follower in its own zone. */
    private Stream<Shift> copiesFor(Shift ofLead) {
        return ofLead.seat().replicas().stream()
                .filter(node -> draft.regionOf(node).equals(draft.regionOf(ofLead.to())))
                .map(node -> new Shift(ofLead.seat(), node, ofLead.to()))
                .filter(shift -> suitsZones(shift) && roll.allows(shift.result()));
    }

    private static List<Integer> withMost(int[] counts, List<Integer> nodes) {
        int most = nodes.stream().mapToInt(node -> counts[node]).max().orElse(0);
        return nodes.stream().filter(node -> counts[node] == most).toList();
    }

    private boolean suitsZones(Shift shift) {
        return zones.mayTakeOver(shift.seat(), shift.from(), draft.regionOf(shift.to()))
                .test(shift.to());
    }

    private void swapLeaders() {
        for (ReplicaSet seat : draft.liveKernels()) {
            int leader = seat.replicas().getFirst();
            seat.replicas().stream()
                    .filter(node -> draft.regionOf(node).equals(seat.region()) && ledBy[leader] - ledBy[node] >= 2)
                    .map(node -> new Shift(seat, leader, node))
                    .filter(this::mayEven)
                    .min(Comparator.comparingInt(shift -> ledBy[shift.to()]))
                    .ifPresent(shift -> make(shift, TOO_MANY_LEADS));
        }
    }

    private void removeDrained() {
        for (Member node : List.copyOf(draft.nodes)) {
            if (node.standing() == Standing.DRAINING
                    && !roll.isPosting(node.id())
                    && draft.seats.stream().noneMatch(seat -> seat.holders().contains(node.id()))) {
                draft.put(node.with(Standing.REMOVED));
                // No later step counts a region that has no node left.
                var _ = retirements.countKernels(node.region());
            }
        }
    }

    /** Until the cluster is calm, a busy kernel may not have been measured, and would pass for an idle one. */
    private boolean mayEven(Shift shift) {
        return roll.isCalm()
                && isSteady(shift.seat())
                && !retirements.isClosed(shift.seat().kernel())
                && loads.allows(shift)
                && roll.allows(shift.result());
    }

    private boolean isSteady(ReplicaSet seat) {
        return seat.leaving().isEmpty() && seat.replicas().stream().allMatch(this::isUsable);
    }

    private boolean isUsable(int node) {
        return draft.isActive(node)
                && roll.isPresent(node)
                && !roll.mayHaveWrongFolder(node)
                && mayBeAmong(List.of(), node);
    }

    /** The node of a region that should take a replica over. */
    private Optional<Integer> successor(ReplicaSet seat, int from, String region) {
        return emptiest(
                region, seat, from, zones.mayTakeOver(seat, from, region).and(to -> room.fits(seat, to)));
    }

    private Optional<Integer> emptiest(String region, ReplicaSet seat, int from, Predicate<Integer> isInFitZone) {
        return usable(region).stream()
                .filter(node ->
                        !seat.replicas().contains(node) && !seat.leaving().contains(node))
                .filter(node -> roll.allows(new Shift(seat, from, node).result()))
                .filter(isInFitZone)
                .min(fewest(replicasOn));
    }

    /** A node that is short of disk or has been slow comes last, and of equal ones the least busy comes first. */
    private Comparator<Integer> fewest(int[] counts) {
        return Comparator.comparing(room::isTight)
                .thenComparing(loads::isAvoided)
                .thenComparingInt(node -> counts[node])
                .thenComparingDouble(loads::load);
    }

    private List<Integer> usable(String region) {
        return usableByRegion.getOrDefault(region, List.of());
    }

    private void make(Shift shift, String reason) {
        loads.enter(shift);
        enter(new Decision(shift, reason));
    }

    private void enter(Decision decision) {
        replace(decision.shift().seat(), decision.shift().result());
        decisions.add(decision);
    }

    private void replace(ReplicaSet seat, ReplicaSet next) {
        count(seat, -1);
        count(next, 1);
        draft.put(next);
    }

    /** The keepers' log is tiny, and a closed kernel has no vats, so neither is part of any node's share. */
    private void count(ReplicaSet seat, int change) {
        if (seat.kernel() == ClusterMetadata.KEEPERS || retirements.isClosed(seat.kernel())) {
            return;
        }
        ledBy[seat.replicas().getFirst()] += change;
        for (int node : seat.replicas()) {
            replicasOn[node] += change;
            arrivingAt[node] += seat.leaving().isEmpty() ? 0 : change;
        }
    }
}
