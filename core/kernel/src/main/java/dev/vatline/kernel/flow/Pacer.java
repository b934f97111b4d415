package dev.vatline.kernel.flow;

/**
 * Spreads what heavy flows send on one link over its round trip. A whole grant that left at once would wait at the
 * receiver, ahead of the next small frame.
 */
public final class Pacer {
    /** A largest grant takes four fifths of a round trip. */
    private static final double GAIN = 1.25;

    /** However short the round trip is. */
    private static final long MOST_BYTES_PER_MILLI = 256 << 10;

    /** A sender that is kept from its link by other work may make up for this much time. */
    private static final long MOST_LATE_MILLIS = 8;

    /** A report that waited for other traffic says little of the path, and no path is taken to be longer than this. */
    private static final long LONGEST_TRIP_MILLIS = 80;

    private long roundTripMillis = LONGEST_TRIP_MILLIS;
    private double readyMillis = Double.NEGATIVE_INFINITY;
    private boolean isStreaming;

    public void measured(long millis) {
        roundTripMillis = Math.clamp(millis, 1, roundTripMillis);
    }

    public long roundTripMillis() {
        return roundTripMillis;
    }

    /** Forgets the round trip, since the peer has moved. */
    public void reset() {
        roundTripMillis = LONGEST_TRIP_MILLIS;
    }

    public boolean isReady(long nowMillis) {
        return readyMillis < nowMillis + 1;
    }

    public long readyMillis() {
        return (long) Math.floor(readyMillis);
    }

    public void sent(long bytes, long nowMillis) {
        double pathBytesPerMilli = GAIN * Grants.MOST_LINK_CHUNKS * Costs.CHUNK_BYTES / (double) roundTripMillis;
        double bytesPerMilli = Math.min(pathBytesPerMilli, MOST_BYTES_PER_MILLI);
        readyMillis = Math.max(readyMillis, (double) (nowMillis - (isStreaming ? MOST_LATE_MILLIS : 0)))
                + (double) bytes / bytesPerMilli;
        isStreaming = true;
    }

    /** Says that there is nothing to send, or no room for it. Such time is not made up for. */
    public void paused() {
        isStreaming = false;
    }
}
