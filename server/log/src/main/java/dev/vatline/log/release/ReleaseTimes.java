package dev.vatline.log.release;

import dev.vatline.log.raft.FollowerProgress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Times how long followers take to sync the batches whose packets they release. Each is compared with its own best, so distance
 * does not count. Whatever else makes an answer late does: a disk, a network, or either node's share of a processor.
 */
final class ReleaseTimes {
    /** A follower's lateness is the excess that all but this share of its batches stay under. */
    private static final double LATER_SHARE = 0.15;

    /** That estimate moves by at most this share of the time that passes, so one pause changes little. */
    private static final double PACE = 0.05;

    private static final long LONGEST_STEP_NANOS = 10_000_000;

    /** The best time rises by this share of the time that passes, in case the path has grown longer. */
    private static final double FORGETTING = 0.0005;

    /** A follower that has had no packets for this long is timed afresh. */
    private static final long IDLE_NANOS = 1_000_000_000;

    private record Owed(long index, long sinceNanos) {}

    private static final class Times {
        final ArrayDeque<Long> unsent = new ArrayDeque<>();
        final ArrayDeque<Owed> owed = new ArrayDeque<>();
        long sealedNanos;
        long timedNanos;
        double bestNanos = Double.POSITIVE_INFINITY;
        double lateNanos;

        void note(long sinceNanos, long nowNanos) {
            double stepNanos = (double) Math.clamp(sinceNanos - timedNanos, 0, LONGEST_STEP_NANOS);
            double nanos = (double) (nowNanos - sinceNanos);
            timedNanos = sinceNanos;
            bestNanos = Math.min(bestNanos + FORGETTING * stepNanos, nanos);
            double pull = nanos - bestNanos > lateNanos ? 1 - LATER_SHARE : -LATER_SHARE;
            lateNanos = Math.max(0, lateNanos + pull * PACE * stepNanos);
        }
    }

    private final LongSupplier clock;
    private final Map<FollowerProgress, Times> followers = new LinkedHashMap<>();

    ReleaseTimes(LongSupplier clock) {
        this.clock = clock;
    }

    /** A batch that adds no entry is left out, since the follower may have its last one already. */
    void sealed(FollowerProgress releaser, long index) {
        if (index > releaser.sentIndex()) {
            Times times = followers.computeIfAbsent(releaser, _ -> new Times());
            times.sealedNanos = clock.getAsLong();
            times.unsent.add(index);
        }
    }

    /** Notes what the followers have been sent by now, and have synced. A batch that waits to share a sync is not late. */
    void advance() {
        followers.forEach((follower, times) -> {
            while (!times.unsent.isEmpty() && times.unsent.element() <= follower.sentIndex()) {
                times.owed.add(new Owed(times.unsent.remove(), clock.getAsLong()));
            }
            while (!times.owed.isEmpty() && times.owed.element().index <= follower.syncedIndex()) {
                times.note(times.owed.remove().sinceNanos, clock.getAsLong());
            }
        });
    }

    void tick() {
        followers.values().removeIf(times -> clock.getAsLong() - times.sealedNanos > IDLE_NANOS);
    }

    /** Of the least punctual follower. */
    long latenessNanos() {
        double most = 0;
        for (Times times : followers.values()) {
            most = Math.max(most, times.lateNanos);
        }
        return (long) most;
    }
}
