package dev.vatline.node.balance;

import dev.vatline.node.load.ListedMove;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** One step in a group's placement: its lead passes to a follower, or one replica is copied to another node. */
public record Shift(ReplicaSet seat, int from, int to) {
    public boolean copies() {
        return !seat.replicas().contains(to);
    }

    public ListedMove.Kind kind() {
        return seat.replicas().getFirst() == from ? ListedMove.Kind.LEADER : ListedMove.Kind.REPLICA;
    }

    public ReplicaSet result() {
        List<Integer> replicas = new ArrayList<>(seat.replicas());
        List<Integer> leaving = new ArrayList<>(seat.leaving());
        if (copies()) {
            replicas.set(replicas.indexOf(from), to);
            leaving.remove(Integer.valueOf(to));
            leaving.add(from);
        } else {
            Collections.swap(replicas, replicas.indexOf(from), replicas.indexOf(to));
        }
        return new ReplicaSet(seat.kernel(), seat.region(), replicas, leaving);
    }
}
