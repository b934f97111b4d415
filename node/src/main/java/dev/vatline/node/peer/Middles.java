package dev.vatline.node.peer;

import dev.vatline.node.charter.Self;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the nodes through which a {@linkplain Diversions diversion} is tried. Any region may have the only way round: either end's
 * if that end reaches no other, or a third if the two are cut from each other.
 *
 * <p>Most silent nodes are dead, and the search for a way to one never ends. So it keeps to open connections, and dials at most
 * two nodes of a region.
 */
record Middles(Self self, Channels channels) {
    private static final int MOST_DIALLED = 2;

    /** A prime, so that the attempts visit every node, and not in the order of the map, whose neighbours may share a zone. */
    private static final long STRIDE = 1_000_003;

    /** One in each end's region, and one in a third. Counting {@code attempt} up gives others. */
    List<Integer> toTry(int node, Lane lane, int attempt) {
        List<String> ends = List.of(self.map().regionOf(self.id()), self.map().regionOf(node));
        if (node == self.id() || ends.contains("")) {
            return List.of();
        }
        Map<String, List<Integer>> byRegion = new LinkedHashMap<>();
        for (Member member : self.map().nodes()) {
            if (member.standing() == Standing.ACTIVE && member.id() != self.id() && member.id() != node) {
                byRegion.computeIfAbsent(member.region(), _ -> new ArrayList<>())
                        .add(member.id());
            }
        }
        long turn = attempt * STRIDE + self.id() + node;
        List<Integer> middles = new ArrayList<>();
        List<List<Integer>> thirds = new ArrayList<>();
        byRegion.forEach((region, nodes) -> {
            if (ends.contains(region)) {
                middles.add(around(candidates(nodes, lane), turn));
            } else {
                thirds.add(nodes);
            }
        });
        if (!thirds.isEmpty()) {
            long lap = (attempt / thirds.size()) * STRIDE + self.id() + node;
            middles.add(around(candidates(around(thirds, turn), lane), lap));
        }
        return middles;
    }

    /** Those that are connected. If they are too few, it keeps to others that it has dialled before. */
    private List<Integer> candidates(List<Integer> region, Lane lane) {
        Collections.rotate(region, -self.id());
        region.sort(Comparator.comparing(node -> channels.contactWith(node, lane)));
        long connected = region.stream()
                .takeWhile(node -> channels.contactWith(node, lane) == Channels.Contact.OPEN)
                .count();
        return region.stream().limit(Math.max(connected, MOST_DIALLED)).toList();
    }

    private static <T> T around(List<T> ring, long turn) {
        return ring.get(Math.floorMod(turn, ring.size()));
    }
}
