package dev.vatline.bench.fault;

import dev.vatline.bench.load.Results;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes that have a part in a fault.
 *
 * @param victim leads the busiest account
 * @param struck the victim, and any nodes that the fault takes with it
 * @param neighbour is where chains go next within the victim's region, if that has another node
 * @param witness is asked for the status. It is in that region if it can be, since a cut hides the victim from others.
 */
record Cast(LocalNode victim, List<LocalNode> struck, LocalNode neighbour, LocalNode witness) {
    /** The most popular account is in the first kernel. */
    static final int HOT_KERNEL = 0;

    /** By who leads what now, since the balancer may have moved leads while the load warmed up. */
    static Cast of(LocalCluster cluster, Mishap mishap) {
        cluster.awaitServing(Results.PATIENCE);
        LocalNode victim = cluster.leaderOf(HOT_KERNEL);
        List<LocalNode> region = cluster.nodesIn(victim.region());
        List<LocalNode> next = Stream.of(cluster.leaderOf(HOT_KERNEL + 1))
                .filter(region::contains)
                .toList();
        List<LocalNode> struck = switch (mishap) {
            case ZONE -> zoneOf(cluster, victim);
            case TWO -> List.of(victim, nearestFollower(cluster, victim));
            case REGION -> region;
            case KILL, PAUSE, SLOW_DISK, SLOW_NODE, RESTART_ALL, UPLINK, PAIR, POWER -> List.of(victim);
        };
        List<LocalNode> nearest = Stream.of(next, region, cluster.nodes())
                .flatMap(List::stream)
                .filter(node -> !struck.contains(node))
                .distinct()
                .toList();
        return new Cast(victim, struck, nearest.get(0), nearest.get(1));
    }

    private static List<LocalNode> zoneOf(LocalCluster cluster, LocalNode victim) {
        return cluster.zonesOf(victim.region()).values().stream()
                .filter(nodes -> nodes.contains(victim))
                .findFirst()
                .orElse(List.of(victim));
    }

    private static LocalNode nearestFollower(LocalCluster cluster, LocalNode victim) {
        return cluster.health().map().kernel(HOT_KERNEL).replicas().stream()
                .map(cluster.nodes()::get)
                .filter(node -> !node.equals(victim))
                .min(Comparator.comparing(node -> !node.region().equals(victim.region())))
                .orElseThrow();
    }
}
