package dev.vatline.node.clock;

import dev.vatline.node.charter.Charter;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.Seat;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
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

    /** Those that it asks to confirm the time. Turns wait for the first answer, so one is in its own region if any is. */
    static Set<Integer> withNeighbour(int self, Charter charter, Set<Integer> peers) {
        List<Member> members = charter.map().nodes();
        Predicate<Member> isNear =
                node -> node.region().equals(members.get(self).region());
        Set<Integer> all = new TreeSet<>(peers);
        if (peers.stream().map(members::get).noneMatch(isNear)) {
            others(self, charter).limit(1).filter(isNear).forEach(node -> all.add(node.id()));
        }
        return all;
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
