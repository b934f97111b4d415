package dev.vatline.kernel.frame;

/**
 * When a request to create or end a vat was sent. See journal/design/ends-and-creations.md.
 *
 * @param clock its kernel's {@link dev.vatline.kernel.link.EndClock} once that had taken it
 * @param waitedMillis how long before that its client had sent it, if it has one that says so
 */
public record Stamp(long clock, long waitedMillis) {
    /** Of a request that neither creates nor ends a vat, and of every request before cluster version 7. */
    public static final Stamp NONE = new Stamp(0, 0);

    /** So a burst of ends does not run the clock ahead of the time. */
    public static final long TICKS_PER_MILLI = 1000;

    /** A client's date is not exact, and an end that is this little late must still follow all that its kernel has heard of. */
    private static final long GRACE_MILLIS = 1000;

    public boolean isNone() {
        return clock == 0;
    }

    /** Whether an end with this stamp may have been sent before a creation. */
    public boolean mayPrecede(Stamp creation) {
        long lateMillis = Math.max(0, waitedMillis - creation.waitedMillis - GRACE_MILLIS);
        return !isNone() && !creation.isNone() && clock - lateMillis * TICKS_PER_MILLI <= creation.clock;
    }
}
