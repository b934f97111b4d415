package dev.vatline.node.peer;

import dev.vatline.node.metadata.Self;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Takes the news of a leader to the other regions. A new leader tells every node that it is connected to. But where
 * replicas are spread, packets cross regions with the logs, and its connections reach little more than its followers. So
 * each of those tells its own neighbours.
 */
final class Announcements {
    private final Self self;
    private final Channels channels;

    /** The last term that was passed on, for each group that has a replica here. */
    private final Map<Integer, Long> terms = new HashMap<>();

    Announcements(Self self, Channels channels) {
        this.self = self;
        this.channels = channels;
    }

    void heard(int teller, PeerMessage.Leader leader) {
        ReplicaSet seat = self.metadata().seat(leader.group());
        if (teller == leader.node()
                && seat != null
                && isFarFellow(seat, teller)
                && leader.term() > terms.getOrDefault(leader.group(), 0L)) {
            terms.put(leader.group(), leader.term());
            channels.broadcast(leader);
        }
    }

    /** Keeps a connection to each node that would have to be told. */
    void warm() {
        for (ReplicaSet seat : self.map().kernels()) {
            if (seat.replicas().contains(self.id())) {
                seat.replicas().stream()
                        .filter(node -> isFarFellow(seat, node))
                        .forEach(node -> channels.warm(node, Lane.LINKS));
            }
        }
    }

    private boolean isFarFellow(ReplicaSet seat, int node) {

        return seat.holders().contains(self.id())
                && seat.holders().contains(node)
                && self.map().areApart(self.id(), node);
    }
}
