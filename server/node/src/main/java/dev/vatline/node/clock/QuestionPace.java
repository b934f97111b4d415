package dev.vatline.node.clock;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Spaces the questions of a node in a large region, where each goes to many neighbours. Slow answers there usually mean that the
 * machines are busy, and more questions would make them slower still. So every wait follows how long answers take. It only delays
 * questions, and never decides which answers are enough. See journal/measurements/wide-load.md.
 */
final class QuestionPace {
    private static final int GAP_ANSWERS = 4;
    private static final long LONGEST_GAP_NANOS = 30_000_000;

    /** An answer that took longer counts as this, so that one fault does not slow the questions after it. */
    private static final long SLOWEST_ANSWER_NANOS = 25_000_000;

    private static final int REMEMBERED_ANSWERS = 8;

    private record Asked(long number, long millis) {}

    private final Map<Integer, Asked> latest = new HashMap<>();
    private long usualAnswerNanos;
    private long askedNanos;

    /** How much longer the next question should wait for requests to share it. */
    long restNanos(long nowNanos) {
        long gapNanos = Math.min(GAP_ANSWERS * usualAnswerNanos, LONGEST_GAP_NANOS);
        return gapNanos == 0 ? 0 : gapNanos - (nowNanos - askedNanos);
    }

    long usualAnswerMillis() {
        return usualAnswerNanos / 1_000_000;
    }

    void began(long nowNanos) {
        askedNanos = nowNanos;
    }

    void answered(long tookNanos) {
        usualAnswerNanos += (Math.min(tookNanos, SLOWEST_ANSWER_NANOS) - usualAnswerNanos) / REMEMBERED_ANSWERS;
    }

    /** Notes that some peers have been asked about all requests up to a number. */
    void asked(Set<Integer> peers, long number, long nowMillis) {
        Asked asked = new Asked(number, nowMillis);
        peers.forEach(peer -> latest.put(peer, asked));
    }

    /** Those that have not been asked about a request, or so long ago that the question may have been lost. */
    Set<Integer> yetToAsk(Set<Integer> peers, long number, long nowMillis) {
        Set<Integer> rest = new TreeSet<>(peers);
        rest.removeIf(peer -> {
            Asked asked = latest.get(peer);
            return asked != null && asked.number >= number && nowMillis - asked.millis < Confirmations.ASK_AGAIN_MILLIS;
        });
        return rest;
    }
}
