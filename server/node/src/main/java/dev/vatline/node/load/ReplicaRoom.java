package dev.vatline.node.load;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What the disks of a node's fellow replicas allow a vat that has no quota. Only those that have a limit say so. Any thread may ask. */
public final class ReplicaRoom {
    /** A limit that is not repeated for this many periods has ended. */
    private static final int LASTING_PERIODS = 5;

    private record Limit(long bytes, long period) {}

    private final Map<Integer, Limit> byNode = new ConcurrentHashMap<>();
    private long period;

    /** For the first loop, as {@link #endPeriod} is. */
    public void hear(int node, long bytes) {
        byNode.put(node, new Limit(bytes, period));
    }

    public void endPeriod() {
        period++;
        byNode.values().removeIf(limit -> period - limit.period > LASTING_PERIODS);
    }

    /** What most of these replicas have room for. A kernel goes on without the others, and they are moved. */
    public long quotaBytes(List<Integer> replicas) {
        if (byNode.isEmpty()) {
            return Long.MAX_VALUE;
        }
        return replicas.stream()
                .map(node -> byNode.getOrDefault(node, new Limit(Long.MAX_VALUE, 0)))
                .mapToLong(Limit::bytes)
                .sorted()
                .skip(Math.max(0, replicas.size() - 1) / 2)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }
}
