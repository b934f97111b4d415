package dev.vatline.kernel.flow;

import dev.vatline.kernel.Output;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Says how long the next batch should gather input before it is sealed. Each batch costs a sync, and a packet for each
 * peer, however little it holds. A quiet kernel pays that at once, and a busy one waits in proportion to its last batch,
 * or for its {@link Cadence}.
 */
public final class Gathering {
    /** With this many batches committing, even a quiet kernel waits a little. */
    private static final int EAGER_COMMITS = 2;

    private static final long QUIET_NANOS = 1_000_000;

    /** A kernel is busy after a batch of this many turns and requests. */
    private static final int BUSY_TURNS = 16;

    /** A smaller batch that went to this many peers shows a popular kernel, whose machine is short of time for packets. */
    private static final int POPULAR_PACKETS = 8;

    private static final long NANOS_PER_TURN = 5_000;
    private static final long NANOS_PER_PACKET = 100_000;
    private static final long BUSY_NANOS = 2_000_000;

    /** A busy or popular kernel waits for its last batch to commit, but no longer than this. */
    private static final long COMMIT_NANOS = 5_000_000;

    /** A kernel that is behind gathers until all but one part in this many of the batch's time has gone to its work. */
    private static final int BEHIND_PARTS = 5;

    private final Cadence cadence = new Cadence();

    /** When each batch that has yet to commit was sealed. */
    private final Deque<Long> committing = new ArrayDeque<>();

    private long sealedNanos;
    private long sealedLoopNanos;
    private long interruptedNanos;
    private long busyNanos;
    private boolean isPopular;

    /** Follows a seal. {@code loopNanos} is a clock that runs while the kernel's loop is busy. */
    public void sealed(long nowNanos, long loopNanos, long turns, List<Output> outputs) {
        int packets = outputs.size();
        cadence.sealed(nowNanos, loopNanos - sealedLoopNanos, turns, outputs);
        sealedLoopNanos = loopNanos;
        sealedNanos = nowNanos;
        interruptedNanos = 0;
        busyNanos = turns < BUSY_TURNS ? 0 : Math.min(turns * NANOS_PER_TURN + packets * NANOS_PER_PACKET, BUSY_NANOS);
        isPopular = packets >= POPULAR_PACKETS;
        committing.add(nowNanos);
    }

    /** Notes time for which commits, packets or other work have kept the kernel from a backlog. */
    public void interrupted(long nanos) {
        interruptedNanos += nanos;
    }

    /** The next batch is not due for at least this long after the last. */
    public long cadenceNanos() {
        return cadence.nanos();
    }

    /** As {@link Pressure#packetGapMillis}. */
    public int packetGapMillis() {
        return (int) (cadence.packetGapNanos() / 1_000_000);
    }

    public void committed() {
        committing.remove();
    }

    public boolean isCommitting() {
        return !committing.isEmpty();
    }

    /** As {@link Pressure#committingNanos}. */
    public long committingNanos(long nowNanos) {
        return isCommitting() ? nowNanos - committing.element() : 0;
    }

    /**
     * Zero or less if the next batch is due. A commit can make it due sooner.
     *
     * @param isBehind whether the kernel has work that it could do instead of sealing
     * @param roundTripMillis to the nearest of those who wait for the batch
     */
    public long remainingNanos(long nowNanos, boolean isBehind, long roundTripMillis) {
        long behindNanos = isBehind ? behindNanos() : 0;
        return Math.max(Math.max(behindNanos, usualNanos()), cadence.nanos(roundTripMillis)) - (nowNanos - sealedNanos);
    }

    private long behindNanos() {
        return Math.max(Math.min(BEHIND_PARTS * interruptedNanos, COMMIT_NANOS), cadence.longestNanos());
    }

    private long usualNanos() {
        if (busyNanos > 0 || isPopular) {
            return isCommitting() ? COMMIT_NANOS : busyNanos;
        }
        return committing.size() >= EAGER_COMMITS ? QUIET_NANOS : 0;
    }
}
