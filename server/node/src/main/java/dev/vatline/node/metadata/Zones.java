package dev.vatline.node.metadata;

import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rule that keeps a group's majority out of any one zone: a replica goes to a zone of its region that has the fewest of the
 * group's others.
 *
 * <p>A node that is down still counts as a place to go. So a dark zone's replicas wait for it, since rebuilding them would give
 * another zone the majority. In a region with no zones, no node shares one.
 *
 * @param nodes by number
 */
public record Zones(List<Member> nodes) {
    private static final String LETTERS = "abcdefghijklmnopqrstuvwxyz";

    /** The most that {@link #inTurn} can name. */
    public static final int MOST_LETTERED = LETTERS.length();

    /** Deals a region's nodes to the zones a, b and so on, as local and simulated clusters do. Empty if there are no zones. */
    public static String inTurn(int rank, int zones) {
        return zones == 0 ? "" : String.valueOf(LETTERS.charAt(rank % zones));
    }

    /** Which nodes of a region may hold one more replica beside these. */
    public Predicate<Integer> mayJoin(List<Integer> replicas, String region) {
        int fewest = fewestBeside(replicas, region);
        return node -> countBeside(node, replicas) <= fewest;
    }

    /** Which nodes of a region may take a replica over: those that the rule allows, and those that are no worse than its own. */
    public Predicate<Integer> mayTakeOver(ReplicaSet seat, int from, String region) {
        List<Integer> others = othersThan(from, seat);
        int most = Math.max(fewestBeside(others, region), countBeside(from, others));
        return node -> countBeside(node, others) <= most;
    }

    /** The nodes on which a replica would share its zone with fewer of the others. */
    public Predicate<Integer> isBetterThan(int from, ReplicaSet seat) {
        List<Integer> others = othersThan(from, seat);
        return node -> countBeside(node, others) < countBeside(from, others);
    }

    /** A replica that has a better zone in its region. The leader comes last. */
    public Optional<Integer> misplaced(ReplicaSet seat) {
        return seat.replicas().reversed().stream()
                .filter(node -> {
                    List<Integer> others = othersThan(node, seat);
                    int beside = countBeside(node, others);
                    return beside > 0
                            && beside > fewestBeside(others, nodes.get(node).region());
                })
                .findFirst();
    }

    /** The zone whose loss would stop a group, as {@code eu/a}. A lone replica stops with its node, which is no news. */
    public Optional<String> ableToStop(ReplicaSet seat) {
        List<Integer> replicas = seat.replicas();
        return replicas.stream()
                .filter(node -> couldStop(countBeside(node, replicas), replicas.size()))
                .map(node -> nodes.get(node).place())
                .findFirst();
    }

    /** A region in which half of the group must share a zone, wherever its replicas go. */
    public Optional<String> tooFewFor(ReplicaSet seat) {
        List<String> regions =
                seat.replicas().stream().map(node -> nodes.get(node).region()).toList();
        return regions.stream()
                .distinct()
                .filter(region -> {
                    List<String> zones = staying(region).map(Member::zone).toList();
                    int held = Math.min(Collections.frequency(regions, region), zones.size());
                    return held > 1
                            && areUsedIn(region)
                            && couldStop(Math.ceilDiv(held, Set.copyOf(zones).size()), regions.size());
                })
                .findFirst();
    }

    /** Says what is wrong if only some nodes of a region have zones, since nobody could then tell what fails together. */
    public Optional<String> describeGap() {
        Set<String> zoned = nodes.stream()
                .filter(node ->
                        node.standing() == Standing.ACTIVE && !node.zone().isEmpty())
                .map(Member::region)
                .collect(Collectors.toSet());
        return nodes.stream()
                .filter(node ->
                        node.standing() == Standing.ACTIVE && node.zone().isEmpty() && zoned.contains(node.region()))
                .map(node -> "%s needs a zone: either all nodes of %s have one, or none"
                        .formatted(node.name(), node.region()))
                .findFirst();
    }

    /** Whether any node that stays in a region has a zone. */
    public boolean areUsedIn(String region) {
        return staying(region).anyMatch(node -> !node.zone().isEmpty());
    }

    /** How many of these replicas are in a node's zone. */
    int countBeside(int node, List<Integer> replicas) {
        int count = 0;
        for (int replica : replicas) {
            count += nodes.get(node).sharesZoneWith(nodes.get(replica)) ? 1 : 0;
        }
        return count;
    }

    private static boolean couldStop(int together, int replicas) {
        return together > 1 && 2 * together >= replicas;
    }

    private int fewestBeside(List<Integer> replicas, String region) {
        return staying(region)
                .filter(node -> !replicas.contains(node.id()))
                .mapToInt(node -> countBeside(node.id(), replicas))
                .min()
                .orElse(replicas.size());
    }

    private Stream<Member> staying(String region) {
        return nodes.stream()
                .filter(node ->
                        node.standing() == Standing.ACTIVE && node.region().equals(region));
    }

    private static List<Integer> othersThan(int node, ReplicaSet seat) {
        return seat.replicas().stream().filter(other -> other != node).toList();
    }
}
