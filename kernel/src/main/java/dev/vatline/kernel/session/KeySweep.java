package dev.vatline.kernel.session;

import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import org.jspecify.annotations.Nullable;

/**
 * What one pass over some idempotency keys has seen of those that it left. Keys have no timers: passes remove them, and are far enough apart
 * that each key is read only a few times.
 *
 * @param oldestMillis the earliest start of a key's lifetime
 * @param newestMillis the latest
 */
public record KeySweep(long oldestMillis, long newestMillis) {
    public static final KeySweep START = new KeySweep(Long.MAX_VALUE, Long.MIN_VALUE);
    public static final int PAGE_KEYS = 128;
    /** A plain result of up to this size is kept in its key's row. */
    private static final int RESULT_BYTES = 1024;

    private static final int PASSES_IN_A_LIFETIME = 16;

    /** The bytes of a result that its key's row can hold, or null. */
    public static byte @Nullable [] plainBytes(@Nullable Outcome result) {
        return result instanceof Outcome.Data(Value value)
                        && value.references().length == 0
                        && value.contentBytes() <= RESULT_BYTES
                        && value.isInMemory()
                ? value.bytes()
                : null;
    }

    public KeySweep leaving(long sinceMillis) {
        return new KeySweep(Math.min(oldestMillis, sinceMillis), Math.max(newestMillis, sinceMillis));
    }

    public boolean hasLeftNone() {
        return oldestMillis > newestMillis;
    }

    /** From the end of this pass to the next. */
    public long pauseMillis(long nowMillis, long lifetimeMillis) {
        if (hasLeftNone()) {
            return lifetimeMillis;
        }
        long slackMillis = Math.ceilDiv(lifetimeMillis, PASSES_IN_A_LIFETIME);
        long pauseMillis = Math.min(newestMillis, oldestMillis + slackMillis) + lifetimeMillis - nowMillis;
        // A leap of the clock does not count toward a lifetime, so a key can be overdue and stay.
        return pauseMillis > 0 ? pauseMillis : slackMillis;
    }
}
