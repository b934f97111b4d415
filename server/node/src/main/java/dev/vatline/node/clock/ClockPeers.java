package dev.vatline.node.clock;

import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The nodes whose clocks a node reads, and which of them are enough to go by. */
final class ClockPeers {
    /** With this many, one wrong clock is outvoted. */
    static final int LEAST_PEERS = 2;

    /** This many stand for a larger region, so that a question costs the same in any cluster. */
    static final int MOST_NEIGHBOURS = 8;

    private static final int SPARE_NEIGHBOURS = 2;
    private static final int MOST_JURORS = 32;
    private static final long USUAL_PEERS_MILLIS = 1_000;
    private static final long LARGE_REGION_MILLIS = 30_000;

    private final Set<Integer> usual = new TreeSet<>();
    private final Set<Integer> region;
    private final Set<Integer> otherZones;
    private final Set<Integer> neighbours;
    private final Set<Integer> jury;

    /** The jurors that are leaving the cluster. */
    private final Set<Integer> leavers;

    private final Map<String, Set<Integer>> jurorsByRegion = new TreeMap<>();
    private final boolean isPioneer;
    private final boolean isSpread;

    /** Under {@code spread}, the nodes of other regions that it shares a group with. It commits nothing without them. */
    private final Set<Integer> farFellows;

    ClockPeers(int self, ClusterMetadata metadata) {
        Member own = metadata.map().node(self);
        int ids = metadata.map().nodes().size();
        List<Member> others = metadata.map().members().stream()
                .filter(node -> node.id() != self)
                .sorted(Comparator.comparing((Member node) -> !node.region().equals(own.region()))
                        .thenComparingInt(node -> Math.floorMod(node.id() - self, ids)))
                .toList();
        Set<Integer> fellows = metadata.seats().stream()
                .map(ReplicaSet::holders)
                .filter(holders -> holders.contains(self))
                .flatMap(holders -> holders.stream())
                .collect(Collectors.toSet());
        others.stream().map(Member::id).filter(fellows::contains).forEach(usual::add);
        for (int next = 0; next < others.size() && usual.size() < LEAST_PEERS; next++) {
            usual.add(others.get(next).id());
        }
        List<Member> near = others.stream()
                .takeWhile(node -> node.region().equals(own.region()))
                .toList();
        List<Member> apart =
                near.stream().filter(node -> !node.place().equals(own.place())).toList();
        region = idsOf(near.stream());
        isSpread = metadata.layout().spansRegions();
        farFellows = idsOf(
                others.stream().filter(node -> isSpread && fellows.contains(node.id()) && !region.contains(node.id())));
        isPioneer = near.size() <= MOST_NEIGHBOURS
                || near.stream().filter(node -> node.id() < self).count() % (LEAST_PEERS + 1) == 0;
        otherZones = idsOf(apart.stream());
        neighbours = idsOf(Stream.concat(
                near.stream().limit(MOST_NEIGHBOURS + SPARE_NEIGHBOURS),
                apart.stream().limit(SPARE_NEIGHBOURS)));
        List<Member> byPlace =
                others.stream().sorted(Comparator.comparing(Member::place)).toList();
        int jurors = Math.min(others.size(), MOST_JURORS);
        jury = idsOf(IntStream.range(0, jurors).mapToObj(seat -> byPlace.get(seat * others.size() / jurors)));
        leavers = idsOf(others.stream().filter(node -> jury.contains(node.id()) && node.standing() != Standing.ACTIVE));
        jurorsByRegion.put(own.region(), new TreeSet<>());
        for (int juror : jury) {
            jurorsByRegion
                    .computeIfAbsent(metadata.map().node(juror).region(), _ -> new TreeSet<>())
                    .add(juror);
        }
    }

    /** Those that share a group with it, and if they are too few, the next in the map: first of its own region, which a cut leaves. */
    Set<Integer> usual() {
        return usual;
    }

    /** Those that stand for the cluster: all others, or in a large one an even sample of its regions and zones. */
    Set<Integer> jury() {
        return jury;
    }

    /** How many clocks are most of the jury's and this node's own. */
    int majority() {
        return (jury.size() + 1) / 2 + 1;
    }

    /** Those that it asks to confirm the time before it troubles the whole jury. */
    Set<Integer> witnesses() {
        return region.size() < LEAST_PEERS ? jury : neighbours;
    }

    Set<Integer> farFellows() {
        return farFellows;
    }

    /** A few nodes from outside its region: its far fellows, or else two jurors, of different regions if there are several. */
    Set<Integer> outsiders() {
        if (!farFellows.isEmpty()) {
            return farFellows;
        }
        List<Integer> far = jurorsByRegion.values().stream()
                .flatMap(Set::stream)
                .filter(juror -> !region.contains(juror))
                .toList();
        return far.isEmpty() ? Set.of() : new TreeSet<>(List.of(far.getFirst(), far.getLast()));
    }

    /** Whether it asks its witnesses as soon as its usual peers have started too. In a large region few do, and tell the rest. */
    boolean isPioneer() {
        return isPioneer;
    }

    /** Those that it asks as well, when it has yet to learn the time so long after its start. Most may still be down. */
    Set<Integer> atStart(long waitedMillis) {
        long patienceMillis = region.size() > MOST_NEIGHBOURS ? LARGE_REGION_MILLIS : USUAL_PEERS_MILLIS;
        return waitedMillis < patienceMillis ? usual : all();
    }

    /** The jury, the witnesses and its far fellows. */
    Set<Integer> all() {
        Set<Integer> all = new TreeSet<>(jury);
        all.addAll(farFellows);
        all.addAll(neighbours);
        return all;
    }

    /** How many nodes can sleep together, wherever they are, and be too few to be taken for most. */
    int mostSleepers() {
        return Math.clamp(majority() - 1, 1, MOST_NEIGHBOURS);
    }

    /** Whether a question goes to as many neighbours as it ever does. */
    boolean hasLargeRegion() {
        return region.size() >= MOST_NEIGHBOURS;
    }

    boolean hasOtherRegions() {
        return !areNear(jury);
    }

    boolean areNear(Set<Integer> peers) {
        return region.containsAll(peers);
    }

    /** Whether these and this node are most of the cluster. A silent leaver is left out, or it would count beside its replacement. */
    boolean speakForCluster(Set<Integer> peers, IntPredicate isSilent) {
        Set<Integer> counted = new TreeSet<>(jury);
        counted.removeIf(juror -> leavers.contains(juror) && isSilent.test(juror));
        return areMostOf(jury, peers) || (counted.size() >= LEAST_PEERS && areMostOf(counted, peers));
    }

    private static boolean areMostOf(Set<Integer> jurors, Set<Integer> peers) {
        return 2 * (peers.stream().filter(jurors::contains).count() + 1) > jurors.size() + 1;
    }

    /** Whether these and this node are enough while no other is known to disagree. */
    boolean speakUnopposed(Set<Integer> peers) {
        return speakForRegion(peers) || speakForMostRegions(peers);
    }

    /**
     * Whether a node that starts may go by these and itself. A region's clocks can share one wrong source. One with no replica
     * waits too, since its neighbours would take its time.
     */
    boolean speakAtStart(Set<Integer> peers) {
        return speakUnopposed(peers) && !(isSpread && hasOtherRegions() && areNear(peers));
    }

    /** Those that survive the loss of the largest region can be under half of the nodes. */
    private boolean speakForMostRegions(Set<Integer> peers) {
        long whole = jurorsByRegion.values().stream().filter(peers::containsAll).count();
        return whole >= 2 && 2 * whole > jurorsByRegion.size();
    }

    /** Whether these and this node are a whole region of three or more, or enough of a large one, and not of one zone alone. */
    private boolean speakForRegion(Set<Integer> peers) {
        return peers.stream().filter(region::contains).count()
                        >= Math.clamp(region.size(), LEAST_PEERS, MOST_NEIGHBOURS)
                && (otherZones.isEmpty() || peers.stream().anyMatch(otherZones::contains));
    }

    private static Set<Integer> idsOf(Stream<Member> nodes) {
        return nodes.map(Member::id).collect(Collectors.toCollection(TreeSet::new));
    }
}
