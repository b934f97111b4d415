package dev.vatline.bench.chain;

import dev.vatline.bench.load.Latencies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Each timed chain, by when it should have started. This shows what a fault cost and when that ended. Times are those of
 * {@link System#nanoTime}, and any thread can read it while chains go on.
 */
public final class ChainLog {
    private static final long LINE_SECONDS = 5;

    /** Chains are back to usual when no more than one in this many is slow. */
    private static final int SLOW_ONE_IN = 50;

    /** One chain. Until it ends, it counts as having taken the time since its start. */
    static final class Entry {
        private static final long UNDER_WAY = -1;
        private static final long FAILED = Long.MAX_VALUE;

        private final long startNanos;
        private final long floorNanos;
        private volatile long tookNanos = UNDER_WAY;

        private Entry(long startNanos, long floorNanos) {
            this.startNanos = startNanos;
            this.floorNanos = floorNanos;
        }

        void ended(long nanos) {
            tookNanos = nanos - startNanos;
        }

        long startNanos() {
            return startNanos;
        }

        void failed() {
            tookNanos = FAILED;
        }

        private long nanos() {
            long took = tookNanos;
            return took == UNDER_WAY ? System.nanoTime() - startNanos : took;
        }

        long nanosOverFloor() {
            return nanos() - floorNanos;
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    synchronized Entry start(long scheduledNanos, long floorNanos) {
        entries.add(new Entry(scheduledNanos, floorNanos));
        return entries.getLast();
    }

    /** The times of the chains that started in this period. */
    public synchronized Latencies between(long fromNanos, long toNanos) {
        return timesOf(entries.subList(indexAt(fromNanos), indexAt(toNanos)), Entry::nanos);
    }

    /** As {@link #between}, less each chain's own floor. */
    public synchronized Latencies overFloorBetween(long fromNanos, long toNanos) {
        return timesOf(entries.subList(indexAt(fromNanos), indexAt(toNanos)), Entry::nanosOverFloor);
    }

    /**
     * The first time, from {@code fromNanos} on, after which nearly all chains for {@code lasting} took no more than
     * {@code usualMillis}. Empty if the chains that have ended show none yet.
     */
    public synchronized OptionalLong usualSince(long fromNanos, double usualMillis, Duration lasting) {
        long usualNanos = (long) (usualMillis * 1e6);
        for (int first = indexAt(fromNanos); first < entries.size(); first++) {
            Entry entry = entries.get(first);
            if (System.nanoTime() - entry.startNanos < lasting.toNanos() + usualNanos) {
                break;
            }
            List<Entry> period = entries.subList(first, indexAt(entry.startNanos + lasting.toNanos()));
            if (entry.nanos() <= usualNanos
                    && period.stream().filter(each -> each.nanos() > usualNanos).count() * SLOW_ONE_IN
                            <= period.size()) {
                return OptionalLong.of(entry.startNanos);
            }
        }
        return OptionalLong.empty();
    }

    /** Infinite if there is no such time. */
    public static double secondsBetween(long fromNanos, OptionalLong toNanos) {
        return toNanos.isPresent() ? (toNanos.getAsLong() - fromNanos) / 1e9 : Double.POSITIVE_INFINITY;
    }

    synchronized Latencies all() {
        return timesOf(entries, Entry::nanos);
    }

    synchronized Latencies allOverFloor() {
        return timesOf(entries, Entry::nanosOverFloor);
    }

    /** The latest hundredth of those that did not fail. */
    synchronized List<Entry> slowest() {
        return entries.stream()
                .filter(entry -> entry.tookNanos != Entry.FAILED && entry.tookNanos != Entry.UNDER_WAY)
                .sorted(Comparator.comparingLong(Entry::nanosOverFloor).reversed())
                .limit(Math.ceilDiv(entries.size(), 100))
                .toList();
    }

    synchronized List<String> lines() {
        List<String> lines = new ArrayList<>();
        for (int first = 0, end; first < entries.size(); first = end) {
            long seconds = lines.size() * LINE_SECONDS;
            end = indexAt(entries.getFirst().startNanos + TimeUnit.SECONDS.toNanos(seconds + LINE_SECONDS));
            Latencies times = timesOf(entries.subList(first, end), Entry::nanos);
            lines.add(String.format(
                    Locale.ROOT,
                    "chains from %3d s: median %.0f ms, worst %.0f ms",
                    seconds,
                    times.millisAt(50),
                    times.millisAt(100)));
        }
        return lines;
    }

    private static Latencies timesOf(List<Entry> chains, ToLongFunction<Entry> nanos) {
        Latencies times = new Latencies();
        chains.forEach(chain -> times.record(nanos.applyAsLong(chain)));
        return times;
    }

    /** Of the first chain that started then or later. */
    private int indexAt(long nanos) {
        int low = 0;
        for (int high = entries.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (entries.get(middle).startNanos - nanos < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
