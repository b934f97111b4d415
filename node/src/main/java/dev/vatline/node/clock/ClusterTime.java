package dev.vatline.node.clock;

import dev.vatline.platform.Loop;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/** What time it is, as far as this node knows. {@link ClockComparison} sets it, and any loop may read it. */
public final class ClusterTime {
    /** Clocks that differ by no more than this agree. */
    public static final long TOLERANCE_MILLIS = 1_000;

    private volatile long offsetMillis;
    private volatile boolean isAgreed;

    /** The offsets of the other nodes' clocks that are ahead of the time, so that a wrong one raises a doubt only once. */
    private final Map<Integer, Long> clocksAhead = new ConcurrentHashMap<>();

    /** When another node's clock last suggested that this machine had slept. */
    private volatile long doubtedMillis = Long.MIN_VALUE;

    /** The last comparison of clocks that has ended. */
    private volatile Check check;

    private volatile LongConsumer checker = _ -> {};
    private volatile int replicas;

    /**
     * @param sinceMillis when it began, in elapsed time
     * @param ownMillis the offset that this machine's clock had then
     */
    private record Check(long sinceMillis, long ownMillis) {}

    public ClusterTime(Loop loop) {
        offsetMillis = wallOffsetMillis(loop);
        check = new Check(Long.MIN_VALUE, offsetMillis);
    }

    /**
     * Whether clocks have been compared since a moment in elapsed time, and since any clock last jumped ahead, as it does
     * after a sleep. If not, the time may be far behind, and this has them compared.
     */
    public boolean isChecked(Loop loop, long sinceMillis) {
        Check last = check;
        long ownMillis = wallOffsetMillis(loop);
        boolean hasJumped = ownMillis - Math.max(last.ownMillis, offsetMillis) > TOLERANCE_MILLIS;
        long neededMillis = Math.max(sinceMillis, doubtedMillis);
        if (hasJumped || last.sinceMillis < neededMillis) {
            checker.accept(neededMillis);
            return false;
        }
        return true;
    }

    /** Takes what another node's wall clock read a moment ago. If that has jumped ahead, single replicas wait for a comparison. */
    public void heard(Loop loop, int node, long wallMillis) {
        if (replicas > 1) {
            return;
        }
        long theirMillis = wallMillis - loop.elapsedMillis();
        if (theirMillis - offsetMillis <= TOLERANCE_MILLIS) {
            clocksAhead.remove(node);
        } else if (theirMillis - clocksAhead.getOrDefault(node, offsetMillis) > TOLERANCE_MILLIS) {
            doubtedMillis = loop.elapsedMillis();
            clocksAhead.put(node, theirMillis);
        }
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

    /** Any loop may call {@code newChecker}, with the moment that a check must not begin before. */
    void setChecker(LongConsumer newChecker) {
        checker = newChecker;
    }

    /** How many replicas a kernel has. */
    int replicas() {
        return replicas;
    }

    void setReplicas(int newReplicas) {
        replicas = newReplicas;
    }

    /** Follows any {@link #set} that the check has led to. */
    void checked(long sinceMillis, long ownMillis) {
        check = new Check(sinceMillis, ownMillis);
    }

    void set(long newOffsetMillis) {
        offsetMillis = newOffsetMillis;
        isAgreed = true;
    }
}
