package dev.vatline.node.ahead;

import dev.vatline.log.Leadership;
import dev.vatline.node.ahead.Briefing.Stored;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when each follower is told of the batches that it has stored. A briefing costs a packet, and makes the follower sync at
 * once. So it waits until something in that follower's region hangs on it: a packet to release, or a neighbour's batch.
 */
final class Briefings {
    /** A follower that has missed a notice goes by its leader's word, which comes at least this often. */
    private static final long REMINDER_MILLIS = 40;

    private static final class Follower {
        final ArrayDeque<Stored> untold = new ArrayDeque<>();
        long toldMillis;
        boolean hasPacket;
    }

    private final Leadership log;
    private final Map<Integer, Follower> followers = new HashMap<>();

    Briefings(Leadership log) {
        this.log = log;
    }

    /** The present batch has a packet for this follower to release. */
    void delegated(int node) {
        follower(node).hasPacket = true;
    }

    /**
     * @param batch the present one. With no number, it only says how far the term is final.
     * @param isLast whether no other is sure to follow
     */
    void add(Stored batch, boolean isLast, List<Integer> nodes, long nowMillis) {
        for (int node : nodes) {
            Follower follower = follower(node);
            follower.untold.add(batch);
            if (isLast
                    || follower.hasPacket
                    || !batch.receivers().isEmpty()
                    || Math.abs(nowMillis - follower.toldMillis) >= REMINDER_MILLIS) {
                follower.untold.forEach(stored -> log.delegate(node, stored.encode(), () -> {}));
                follower.untold.clear();
                follower.toldMillis = nowMillis;
                follower.hasPacket = false;
            }
        }
    }

    private Follower follower(int node) {
        return followers.computeIfAbsent(node, _ -> new Follower());
    }
}
