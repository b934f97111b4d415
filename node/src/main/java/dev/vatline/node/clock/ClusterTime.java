package dev.vatline.node.clock;

import dev.vatline.platform.Loop;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;

/** What time it is, as far as this node knows. {@link ClockComparison} sets it, and any loop may read it. */
public final class ClusterTime {
    /** Clocks that differ by no more than this agree. */
    public static final long TOLERANCE_MILLIS = 1_000;

    private volatile long offsetMillis;
    private volatile boolean isAgreed;
    private volatile boolean isAlone;
    private volatile boolean lacksWitness;
    private volatile Consumer<Runnable> confirmer = _ -> {};
    private volatile int replicas;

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
        return isAgreed;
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

    /** It changes whenever the time steps. */
    public long offsetMillis() {
        return offsetMillis;
    }

    /** Whether a confirmation has been awaited for seconds. */
    public boolean lacksWitness() {
        return lacksWitness;
    }

    void setLacksWitness(boolean lacks) {
        lacksWitness = lacks;
    }

    /** Runs {@code then}, on some loop, once a peer has borne the time out after this moment. */
    void confirm(Runnable then) {
        confirmer.accept(then);
    }

    void setConfirmer(Consumer<Runnable> newConfirmer) {
        confirmer = newConfirmer;
    }

    /** Whether the cluster has no other node. */
    boolean isAlone() {
        return isAlone;
    }

    void setAlone(boolean alone) {
        isAlone = alone;
    }

    /** How many replicas a kernel has. */
    int replicas() {
        return replicas;
    }

    void setReplicas(int newReplicas) {
        replicas = newReplicas;
    }

    void set(long newOffsetMillis) {
        offsetMillis = newOffsetMillis;
        isAgreed = true;
    }
}
