package dev.vatline.log.raft;

import java.util.concurrent.TimeUnit;

/** The times that decide how soon a failure is noticed, and how much trouble passes for none. */
public final class Timing {
    /** A replica looks at its timers about this often. */
    public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A follower that has been sent nothing for this long gets a heartbeat at the next tick. */
    public static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(140);

    /**
     * After this many ticks of silence a follower stands, or a leader steps down. It outlasts a TCP segment that is
     * lost twice (200 ms, then 400), and both followers must fall silent at once.
     */
    static final int SILENT_TICKS = 9;

    public static final long SILENCE_NANOS = SILENT_TICKS * TICK_NANOS;

    /** An election that has no result is tried again after this, plus up to as much again. */
    static final int ELECTION_MILLIS = 250;

    private Timing() {}
}
