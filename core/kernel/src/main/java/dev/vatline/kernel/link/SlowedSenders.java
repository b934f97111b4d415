package dev.vatline.kernel.link;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongUnaryOperator;

/**
 * The objects whose timers wait, until a call that they have added to a long queue has had its turn. Each may be far too light for its
 * own window to slow it. With a few turns' calls from each, the queue has a bound.
 *
 * <p>Only timers wait, and a wait ends by itself, so it is never part of a deadlock. Nothing is stored.
 */
final class SlowedSenders {
    /**
     * An object's timeouts wait too, so a wait lasts at most this long for each call. With one limit for any number, a step that makes
     * up for its lateness with more calls would not be slowed at all.
     */
    private static final long MILLIS_PER_CALL = 10_000;

    static final long LONGEST_HOLD_MILLIS = 60_000;

    private static final long LEAST_POLL_MILLIS = 50;

    /** A wait can lose its cause at any time, and in an idle kernel only these polls find that out. */
    private static final long MOST_POLL_MILLIS = 1_000;

    /**
     * @param vatMillis when it began, by its vat's time
     * @param leftMillisAt gives, for the present time, the most that is left of the wait
     */
    private record Hold(long vatMillis, LongUnaryOperator leftMillisAt, long sinceMillis, long mostMillis) {}

    /** By object, oldest first. */
    private final SequencedMap<Long, Hold> holds = new LinkedHashMap<>();

    /** Further calls do not prolong a wait, or an object whose steps keep calling would never fire a timer. */
    void add(long object, long vatMillis, int calls, LongUnaryOperator leftMillisAt, long nowMillis) {
        holds.putIfAbsent(
                object,
                new Hold(vatMillis, leftMillisAt, nowMillis, Math.min(calls * MILLIS_PER_CALL, LONGEST_HOLD_MILLIS)));
    }

    /**
     * How long until an object's due timer should ask again, or zero if it may fire. One that was set before the wait began fires. A
     * loop must set a new one to go on, and is slowed by that.
     */
    long delayMillis(long object, long setMillis, long nowMillis) {
        Hold hold = holds.isEmpty() ? null : holds.get(object);
        if (hold == null) {
            return 0;
        }
        long heldMillis = nowMillis - hold.sinceMillis;
        long leftMillis = Math.min(hold.leftMillisAt.applyAsLong(nowMillis), hold.mostMillis - heldMillis);
        if (leftMillis <= 0) {
            holds.remove(object);
            return 0;
        }
        return setMillis < hold.vatMillis
                ? 0
                : Math.min(Math.clamp(heldMillis / 4, LEAST_POLL_MILLIS, MOST_POLL_MILLIS), leftMillis);
    }

    /** Forgets the waits that no timer has asked about. One that did ask has had ample time to do so again. */
    void forgetOld(long nowMillis) {
        while (!holds.isEmpty() && nowMillis - holds.firstEntry().getValue().sinceMillis > 2 * LONGEST_HOLD_MILLIS) {
            holds.pollFirstEntry();
        }
    }
}
