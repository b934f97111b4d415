package dev.vatline.bench.calls;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.Zipf;
import java.util.List;

/**
 * Checks a run without recording it. Each call's target follows from its caller's seed and its number, which gives every
 * counter's final count. A checksum of the answers then shows that each counter gave out 1 to its count, once each.
 */
final class Tally {
    private static final int LATENCY_BITS = 8;

    private final long[] expected;
    private long checksum;
    private long unanswered;
    private long failed;

    Tally(int objects) {
        expected = new long[objects];
    }

    static int key(long seed, long call, int objects) {
        return Zipf.over(objects).rank(Mix.of(seed, call));
    }

    static long term(int key, long count) {
        return Mix.of(key, count);
    }

    /** A time rounded up by less than one percent. */
    static long bucket(long nanos) {
        long step = Math.max(1, Long.highestOneBit(Math.max(1, nanos)) >> (LATENCY_BITS - 1));
        return (Math.max(0, nanos) / step + 1) * step;
    }

    void add(long seed, Caller.Progress progress) {
        for (long call = 0; call < progress.sent(); call++) {
            expected[key(seed, call, expected.length)]++;
        }
        checksum += progress.checksum();
        unanswered += progress.sent() - progress.answered();
        failed += progress.failed();
    }

    void check(List<Long> counts, Figures figures) {
        long expectedChecksum = 0;
        int wrongCounters = 0;
        for (int key = 0; key < expected.length; key++) {
            wrongCounters += counts.get(key) == expected[key] ? 0 : 1;
            for (long count = 1; count <= expected[key]; count++) {
                expectedChecksum += term(key, count);
            }
        }
        figures.checkEqual(0, unanswered, "calls with no answer");
        figures.checkEqual(0, failed, "calls that failed");
        figures.checkEqual(0, wrongCounters, "counters with a wrong count");
        figures.checkEqual(expectedChecksum, checksum, "the checksum of the answers");
    }
}
