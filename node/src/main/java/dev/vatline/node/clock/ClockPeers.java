package dev.vatline.node.clock;

import dev.vatline.node.charter.Charter;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.Seat;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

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
        if (peers.size() < least) {
            String region = members.get(self).region();
            peers.addAll(charter.map().members().stream()
                    .filter(node -> node.id() != self && !peers.contains(node.id()))
                    .sorted(Comparator.comparing((Member node) -> !node.region().equals(region))
                            .thenComparingInt(node -> Math.floorMod(node.id() - self, members.size())))
                    .limit((long) least - peers.size())
                    .map(Member::id)
                    .toList());
        }
        return peers;
    }
}
