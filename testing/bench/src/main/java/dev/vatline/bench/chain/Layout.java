package dev.vatline.bench.chain;

import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.Zipf;
import dev.vatline.platform.wire.ClusterMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Where a plan's stations are in one cluster, and how popular each is. Every generator works out the same. */
final class Layout {
    final Plan plan;
    final List<String> regions;
    final int nodes;

    /** Every station, the most popular first. Neighbours in this list are on different nodes. */
    final List<Integer> stations = new ArrayList<>();

    private final List<List<ClusterMap.ReplicaSet>> seats;

    Layout(ClusterMap map, String run, long seed, int vatsPerNode, ChainBench.Shape shape) {
        regions = map.regions();
        if (regions.size() < 3) {
            throw new IllegalArgumentException("chains need a cluster in three regions, not " + regions);
        }
        nodes = (int) map.nodes().stream()
                .filter(node -> node.standing() != ClusterMap.Standing.REMOVED)
                .count();
        seats = regions.stream().map(region -> seatsNodeByNode(map, region)).toList();
        int perKernel = Math.ceilDiv(vatsPerNode * nodes, map.kernels().size());
        int freeLinks = shape == ChainBench.Shape.MIXED ? regions.size() * Plan.LINKS_PER_REGION : 0;
        plan = new Plan(run, seed, seats.stream().map(List::size).toList(), perKernel, freeLinks);
        for (int index = 0; stations.size() < perKernel * map.kernels().size(); index++) {
            for (int region = 0; region < regions.size(); region++) {
                if (index < plan.stationsIn(region)) {
                    stations.add(plan.station(region, index));
                }
            }
        }
    }

    int kernelOf(int station) {
        return seats.get(plan.regionOf(station)).get(plan.kernelOf(station)).kernel();
    }

    int nodesIn(int region) {
        return (int) seats.get(region).stream()
                .map(seat -> seat.replicas().getFirst())
                .distinct()
                .count();
    }

    /** An account from the whole cluster, by Zipf's law. */
    int account(long random) {
        return stations.get(Zipf.rank(stations.size(), random));
    }

    /** An account from one region, by Zipf's law. */
    int accountIn(int region, long random) {
        return plan.station(region, Zipf.rank(plan.stationsIn(region), Mix.of(region, random)));
    }

    /** Each node's first kernel, then each node's second, and so on: the next kernel is on another machine. */
    private static List<ClusterMap.ReplicaSet> seatsNodeByNode(ClusterMap map, String region) {
        Map<Integer, Integer> led = new HashMap<>();
        Map<ClusterMap.ReplicaSet, Integer> turns = new HashMap<>();
        List<ClusterMap.ReplicaSet> all = map.kernels().stream()
                .filter(seat -> seat.region().equals(region))
                .toList();
        all.forEach(seat -> turns.put(seat, led.merge(seat.replicas().getFirst(), 1, Integer::sum)));
        return all.stream()
                .sorted(Comparator.comparingInt(seat -> turns.getOrDefault(seat, 0)))
                .toList();
    }
}
