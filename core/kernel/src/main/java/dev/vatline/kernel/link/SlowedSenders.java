package dev.vatline.kernel.link;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The vats whose timers wait, until a call that they have added to a crowded link has left. Each may be far too light for its
 * own window to slow it. With a few turns' calls from each, the link's queues have a bound.
 *
 * <p>A link moves whatever programs do, and a wait also ends by itself, so it is never part of a deadlock. Nothing is stored.
 */
final class SlowedSenders {
    /** A vat's timeouts wait too, so its timers get a turn this often. */
    private static final long LONGEST_HOLD_MILLIS = 10_000;

    private static final long LEAST_POLL_MILLIS = 50;

    private record Hold(Link link, long queue, long sequence, long sinceMillis) {}

    /** By flow, oldest first. */
    private final SequencedMap<Long, Hold> holds = new LinkedHashMap<>();

    /** Further calls do not prolong a wait, or a vat that others keep calling would never fire a timer. */
    void add(long flow, Link link, long queue, long sequence, long nowMillis) {
        holds.putIfAbsent(flow, new Hold(link, queue, sequence, nowMillis));
    }

    /** How long until a vat's due timers should ask again, or zero if they may fire. That ends its wait. */
    long delayMillis(long vat, long nowMillis) {
        Hold hold = holds.isEmpty() ? null : holds.get(vat);
        if (hold == null) {
            return 0;
        }
        long heldMillis = nowMillis - hold.sinceMillis;
        if (heldMillis < LONGEST_HOLD_MILLIS && hold.link.isQueued(hold.queue, hold.sequence, nowMillis)) {
            return Math.min(Math.max(LEAST_POLL_MILLIS, heldMillis / 4), LONGEST_HOLD_MILLIS - heldMillis);
        }
        holds.remove(vat);
        return 0;
    }

    /** Forgets the waits that no timer has asked about. One that did ask has had ample time to do so again. */
    void forgetOld(long nowMillis) {
        while (!holds.isEmpty() && nowMillis - holds.firstEntry().getValue().sinceMillis > 2 * LONGEST_HOLD_MILLIS) {
            holds.pollFirstEntry();
        }
    }
}
