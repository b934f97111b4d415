package dev.vatline.log.raft;

import java.util.concurrent.TimeUnit;

/**
 * How soon a failure is noticed, and how much trouble passes for none. Raft counts ticks and never reads a clock. A
 * loop that is late ticks once, so a replica cannot take its own lateness for the silence of a peer.
 */
public final class Timing {
    public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A follower that has been sent nothing for this many ticks gets a heartbeat. */
    public static final int HEARTBEAT_TICKS = 2;

    /**
     * At this tick of silence a follower stands, or a leader resigns. It comes after 0.9 s or more, which outlasts a
     * TCP segment that is lost twice (200 ms, then 400).
     */
    static final int SILENCE_TICKS = 10;

    /** An election with no result is tried again after this many ticks, plus fewer than as many again. */
    static final int RETRY_TICKS = 3;

    private Timing() {}
}
