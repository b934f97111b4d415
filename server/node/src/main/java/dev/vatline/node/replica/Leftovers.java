package dev.vatline.node.replica;

import dev.vatline.log.Replica;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.node.peer.PeerRouter;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * The replicas whose groups have moved away. Each stays on disk until its group is seen to serve without it. The term of that leader
 * then shows whether an override has come between.
 */
final class Leftovers {
    private final Self self;
    private final PeerRouter peers;
    private final BiConsumer<Integer, Integer> destroy;
    private final Set<Integer> waiting = new TreeSet<>();

    /** The groups that the map has given to this process. */
    private final Set<Integer> held = new HashSet<>();

    /** @param destroy takes a group and its term */
    Leftovers(Self self, PeerRouter peers, BiConsumer<Integer, Integer> destroy) {
        this.self = self;
        this.peers = peers;
        this.destroy = destroy;
    }

    void held(int group) {
        held.add(group);
        waiting.remove(group);
    }

    void add(int group) {
        if (waiting.add(group)) {
            peers.forgetServing(group);
            step(group);
        }
    }

    void tick() {
        List.copyOf(waiting).forEach(this::step);
    }

    private void step(int group) {
        ReplicaSet seat = Objects.requireNonNull(self.metadata().seat(group));
        if (seat.isGone()) {
            // Nobody can be asked about a retired kernel, and a node that was away may have missed anything.
            end(group, held.contains(group) ? 0 : Replica.ANY_TERM);
        } else if (peers.servedTerm(group) >= 0) {
            end(group, (int) peers.servedTerm(group));
        } else {
            seat.holders()
                    .forEach(node -> peers.channels().send(node, Lane.LINKS, new PeerMessage.WhoLeads(group), true));
        }
    }

    private void end(int group, int groupTerm) {
        waiting.remove(group);
        destroy.accept(group, groupTerm);
    }
}
