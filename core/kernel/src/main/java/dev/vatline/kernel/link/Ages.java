package dev.vatline.kernel.link;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** About how long ago one link's frames were sealed. Nothing is stored, so a new leader counts from its own start. */
final class Ages {
    private static final long LEAST_STEP_MILLIS = 100;

    /** A step is at least one part in this many of the oldest frame's age, so a link that is down for days needs few. */
    private static final int STEPS = 64;

    /** When each stretch of frames began, by its first sequence number. */
    private final NavigableMap<Long, Long> starts = new TreeMap<>();

    private long lastStartMillis;
    private long through;

    /** Follows a seal. Nobody asks any more about the frames up to {@code passed}. */
    void note(long passed, long sealed, long nowMillis) {
        if (sealed > through && (starts.isEmpty() || nowMillis - lastStartMillis >= LEAST_STEP_MILLIS)) {
            Long oldest = starts.floorKey(passed + 1);
            if (oldest != null) {
                starts.headMap(oldest).clear();
            }
            if (starts.isEmpty() || nowMillis - lastStartMillis >= millisOf(passed + 1, nowMillis) / STEPS) {
                starts.put(through + 1, nowMillis);
                lastStartMillis = nowMillis;
            }
        }
        through = sealed;
    }

    /** Zero for a frame that has not been sealed. It may be too much by a step. */
    long millisOf(long sequence, long nowMillis) {
        Map.Entry<Long, Long> start = sequence > through ? null : starts.floorEntry(sequence);
        return start == null ? 0 : Math.max(0, nowMillis - start.getValue());
    }
}
