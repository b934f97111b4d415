package dev.vatline.log.feed;

import dev.vatline.log.raft.Timing;
import java.util.concurrent.TimeUnit;

/**
 * How much of a bulk copy may be in flight: what its receiver has lately taken in about half a second. On a wide link that
 * doubles with each round trip. On a narrow one, all its copies together queue for about that half second.
 */
final class Pace {
    /** It must exceed a round trip. */
    private static final long MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private long forgottenBytes;

    /** @param takenBytes all that the receiver has taken so far */
    long windowBytes(long takenBytes) {
        return takenBytes - forgottenBytes;
    }

    /** @param syncMillis what the receiver's disk adds to a round trip */
    void tick(long takenBytes, long syncMillis) {
        long memoryNanos = MEMORY_NANOS + 2 * TimeUnit.MILLISECONDS.toNanos(syncMillis);
        forgottenBytes += windowBytes(takenBytes) / (memoryNanos / Timing.TICK_NANOS);
    }
}
