package dev.vatline.bench.calls;

import dev.vatline.bench.load.Figures;
import java.util.List;

/**
 * Checks a run without recording it. Each call's target follows from its caller's seed and its number, which gives every
 * counter's final count. A checksum of the answers then shows that each counter gave out 1 to its count, once each.
 */
final class Tally {
    private final long[] expected;
    private long checksum;
    private long unanswered;
    private long failed;

    Tally(int objects) {
        expected = new long[objects];
    }

    void add(long seed, Caller.Progress progress) {
        for (long call = 0; call < progress.sent(); call++) {
            expected[CallMath.key(seed, call, expected.length)]++;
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
                expectedChecksum += CallMath.term(key, count);
            }
        }
        figures.checkEqual(0, unanswered, "calls with no answer");
        figures.checkEqual(0, failed, "calls that failed");
        figures.checkEqual(0, wrongCounters, "counters with a wrong count");
        figures.checkEqual(expectedChecksum, checksum, "the checksum of the answers");
    }
}
