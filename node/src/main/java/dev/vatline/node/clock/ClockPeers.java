package dev.vatline.node.clock;

import dev.vatline.node.charter.Charter;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.Seat;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Chooses the nodes whose clocks a node reads. */
final class ClockPeers {
    private ClockPeers() {}

    /** Those that share a group with it, and if they are too few, the next in the map: first of its own region, which a cut leaves. */
    static Set<Integer> of(int self, Charter charter, int least) {
        List<Member> members = charter.map().nodes();
        Set<Integer> peers = new TreeSet<>();
        charter.seats().stream()
                .map(Seat::holders)
                .filter(holders -> holders.contains(self))
                .forEach(peers::addAll);
        peers.removeIf(node -> node == self || members.get(node).standing() == Standing.REMOVED);
        peers.addAll(others(self, charter)
                .map(Member::id)
                .filter(node -> !peers.contains(node))
                .limit(Math.max(0, least - peers.size()))
                .toList());
        return peers;
    }

    /** Those that it asks to confirm the time. Turns wait for the first answers, so enough are in its own region if it has them. */
    static Set<Integer> withNeighbours(int self, Charter charter, Set<Integer> peers) {
        List<Integer> neighbours = neighbours(self, charter);
        long lacking = Math.max(1, wideCircle(self, charter))
                - peers.stream().filter(neighbours::contains).count();
        Set<Integer> all = new TreeSet<>(peers);
        neighbours.stream()
                .filter(node -> !peers.contains(node))
                .limit(Math.max(0, lacking))
                .forEach(all::add);
        return all;
    }

    /** How many others it must read, so that two clocks are not most of them. Zero if its region has too few. */
    static int wideCircle(int self, Charter charter) {
        int neighbours = neighbours(self, charter).size();
        return neighbours < 3 ? 0 : Math.min(neighbours, 4);
    }

    private static List<Integer> neighbours(int self, Charter charter) {
        String region = charter.map().nodes().get(self).region();
        return others(self, charter)
                .takeWhile(node -> node.region().equals(region))
                .map(Member::id)
                .toList();
    }

    private static Stream<Member> others(int self, Charter charter) {
        List<Member> members = charter.map().nodes();
        String region = members.get(self).region();
        return charter.map().members().stream()
                .filter(node -> node.id() != self)
                .sorted(Comparator.comparing((Member node) -> !node.region().equals(region))
                        .thenComparingInt(node -> Math.floorMod(node.id() - self, members.size())));
    }
}
