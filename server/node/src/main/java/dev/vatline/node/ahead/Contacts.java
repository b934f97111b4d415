package dev.vatline.node.ahead;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The neighbours that a leader has had frames for in about the time of a commit. If it sent early to many, each of its region's
 * batches would soon depend on every kernel there. See journal/design/what-goes-early.md.
 */
final class Contacts {
    private static final int FEW = 3;
    private static final long MEMORY_MILLIS = 100;

    /** When each was last sent to, oldest first. One more than a few is enough to know. */
    private final SequencedMap<Integer, Long> sentMillis = new LinkedHashMap<>();

    void add(int neighbour, long nowMillis) {
        sentMillis.putLast(neighbour, nowMillis);
        if (sentMillis.size() > FEW + 1) {
            sentMillis.pollFirstEntry();
        }
    }

    boolean areMany(long nowMillis) {
        return sentMillis.size() > FEW && nowMillis - sentMillis.firstEntry().getValue() < MEMORY_MILLIS;
    }
}
