package dev.vatline.node.clock;

import dev.vatline.platform.Loop;
import java.time.Duration;
import java.util.Locale;

/** What time it is, as far as this node knows. {@link ClockComparison} sets it, and any loop may read it. */
public final class ClusterTime {
    /** Clocks that differ by no more than this agree. */
    public static final long TOLERANCE_MILLIS = 1_000;

    /** What the time rests on. */
    enum Basis {
        /** Only this machine's clock. */
        UNCHECKED,
        /** The same, after no other node answered. */
        ALONE,
        /** The same, after the only other clock that answered disagreed. Either may be the wrong one. */
        DISPUTED,
        AGREED
    }

    private volatile long offsetMillis;
    private volatile Basis basis = Basis.UNCHECKED;

    public ClusterTime(Loop loop) {
        offsetMillis = wallOffsetMillis(loop);
    }

    /** Since the epoch. It steps, either way, only when a majority of clocks say so. */
    public long nowMillis(Loop loop) {
        return loop.elapsedMillis() + offsetMillis;
    }

    /** How far this machine's wall clock is ahead of the time, or behind it if negative. */
    public long wallErrorMillis(Loop loop) {
        return wallOffsetMillis(loop) - offsetMillis;
    }

    /** Whether a majority of clocks have agreed on it since this node started. */
    public boolean isAgreed() {
        return basis == Basis.AGREED;
    }

    /** Whether a kernel may start. One with a single replica is meant to run while other nodes are down. */
    public boolean isGoodFor(int replicas) {
        return isAgreed() || (basis == Basis.ALONE && replicas == 1);
    }

    /** Such as "48h ahead" or "1m30s behind". */
    public static String showError(long millis) {
        Duration error = Duration.ofSeconds(Math.round(Math.abs(millis / 1000.0)));
        return error.toString().substring("PT".length()).toLowerCase(Locale.ROOT) + (millis < 0 ? " behind" : " ahead");
    }

    /** A clock's offset is what it read when this process's elapsed time was zero. It changes only if the clock jumps or drifts. */
    static long wallOffsetMillis(Loop loop) {
        return loop.wallMillis() - loop.elapsedMillis();
    }

    long offsetMillis() {
        return offsetMillis;
    }

    Basis basis() {
        return basis;
    }

    void set(long newOffsetMillis, Basis newBasis) {
        offsetMillis = newOffsetMillis;
        basis = newBasis;
    }
}
