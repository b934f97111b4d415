package dev.vatline.node.peer;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;

/** The processes that have lost one node's name. Any may only be paused, so none is forgotten, and each takes eight bytes. */
final class DisplacedProcesses {
    private static final int LATEST = 32;

    private final Deque<Long> latest = new ArrayDeque<>(0);
    private long[] sorted = new long[0];
    private int size;

    boolean contains(long number) {
        return Arrays.binarySearch(sorted, 0, size, number) >= 0;
    }

    void add(long number) {
        int at = -1 - Arrays.binarySearch(sorted, 0, size, number);
        if (at < 0) {
            return;
        }
        if (size == sorted.length) {
            sorted = Arrays.copyOf(sorted, size + size / 2 + 1);
        }
        System.arraycopy(sorted, at, sorted, at + 1, size++ - at);
        sorted[at] = number;
        latest.add(number);
        if (latest.size() > LATEST) {
            latest.remove();
        }
    }

    /** Those that other nodes are told of. */
    Collection<Long> latest() {
        return latest;
    }

    /** Makes one of them the latest, since it has shown that it still runs. */
    void recall(long number) {
        if (!latest.remove(number)) {
            latest.remove();
        }
        latest.add(number);
    }
}
