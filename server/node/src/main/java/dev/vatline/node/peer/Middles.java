package dev.vatline.node.peer;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;

import dev.vatline.kernel.flow.PeerPolicy;
import dev.vatline.node.metadata.Self;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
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
final class Middles {
    private static final int MOST_DIALLED = 2;

    /** A prime, so that the attempts visit every node, and not in the order of the map, whose neighbours may share a zone. */
    private static final long STRIDE = 1_000_003;

    /** A region's other nodes: first those that are connected, and then those that have been dialled before. */
    private record Ranking(List<Integer> nodes, int connected) {
        List<Integer> candidatesFor(int silent) {
            boolean isConnected = nodes.subList(0, connected).contains(silent);
            List<Integer> others = new ArrayList<>(nodes);
            others.remove(Integer.valueOf(silent));
            int wanted = Math.max(isConnected ? connected - 1 : connected, MOST_DIALLED);
            return others.subList(0, Math.min(wanted, others.size()));
        }
    }

    private final Self self;
    private final Channels channels;
    private final Map<Lane, Map<String, Ranking>> rankings = new EnumMap<>(Lane.class);
    private long rankedTick = Long.MIN_VALUE;

    Middles(Self self, Channels channels) {
        this.self = self;
        this.channels = channels;
    }

    /** One in each end's region, and one in a third. Counting {@code attempt} up gives others. */
    List<Integer> toTry(int node, Lane lane, int attempt) {
        List<String> ends = List.of(self.map().regionOf(self.id()), self.map().regionOf(node));
        if (node == self.id() || ends.contains("")) {
            return List.of();
        }
        long turn = attempt * STRIDE + self.id() + node;
        List<Integer> middles = new ArrayList<>();
        List<List<Integer>> thirds = new ArrayList<>();
        regionsOn(lane).forEach((region, ranking) -> {
            List<Integer> candidates = ranking.candidatesFor(node);
            if (!ends.contains(region)) {
                thirds.add(candidates);
            } else if (!candidates.isEmpty()) {
                middles.add(around(candidates, turn));
            }
        });
        if (!thirds.isEmpty()) {
            long lap = (attempt / thirds.size()) * STRIDE + self.id() + node;
            middles.add(around(around(thirds, turn), lap));
        }
        return middles;
    }

    /** When a region is cut off, hundreds of searches run in each tick, so they share one ranking. */
    private Map<String, Ranking> regionsOn(Lane lane) {
        long tick = channels.loop.steadyNanos() / PeerPolicy.TICK_NANOS;
        if (tick != rankedTick) {
            rankedTick = tick;
            rankings.clear();
        }
        return rankings.computeIfAbsent(lane, this::rank);
    }

    private Map<String, Ranking> rank(Lane lane) {
        return self.map().nodes().stream()
                .filter(member -> member.standing() == Standing.ACTIVE && member.id() != self.id())
                .collect(groupingBy(
                        Member::region,
                        LinkedHashMap::new,
                        collectingAndThen(mapping(Member::id, toCollection(ArrayList::new)), ids -> rank(ids, lane))));
    }

    private Ranking rank(List<Integer> region, Lane lane) {
        Collections.rotate(region, -self.id());
        region.sort(Comparator.comparing(node -> channels.contactWith(node, lane)));
        long connected = region.stream()
                .takeWhile(node -> channels.contactWith(node, lane) == Channels.Contact.OPEN)
                .count();
        return new Ranking(region, (int) connected);
    }

    private static <T> T around(List<T> ring, long turn) {
        return ring.get(Math.floorMod(turn, ring.size()));
    }
}
