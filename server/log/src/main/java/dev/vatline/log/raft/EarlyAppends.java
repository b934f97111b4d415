package dev.vatline.log.raft;

import dev.vatline.log.raft.Message.Append;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Entries that came before those that they follow. Without them a follower would gain only a packet or two in each round trip
 * while packets overtake each other, and could fall behind for ever. Taking one later is the same as its arriving late.
 */
final class EarlyAppends {
    private static final long MOST_BYTES = 8 << 20;

    /** What an entry takes in the heap besides its payload. */
    private static final int ENTRY_BYTES = 128;

    private final TreeMap<Long, Append> byPreviousIndex = new TreeMap<>();
    private long bytes;

    void keep(Append append) {
        if (!append.entries().isEmpty()
                && bytes < MOST_BYTES
                && byPreviousIndex.putIfAbsent(append.previous().index(), append) == null) {
            bytes += bytesOf(append);
        }
    }

    /** Removes one that leaves no gap after an index, if there is any. */
    @Nullable
    Append takeAfter(long index) {
        if (byPreviousIndex.isEmpty() || byPreviousIndex.firstKey() > index) {
            return null;
        }
        Append first = byPreviousIndex.pollFirstEntry().getValue();
        bytes -= bytesOf(first);
        return first;
    }

    private static long bytesOf(Append append) {
        return append.entries().stream()
                .mapToLong(entry -> ENTRY_BYTES + entry.length())
                .sum();
    }
}
