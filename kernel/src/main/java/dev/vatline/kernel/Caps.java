package dev.vatline.kernel;

/**
 * How much one source may have under way. A connection is a client's session, or one vat's traffic to one kernel.
 *
 * @param softBytes past this much undelivered on a connection, its source is slowed
 * @param hardBytes past this much, the connection is cut
 * @param linkBytes past this much unacknowledged on a link, every connection on it is cut
 * @param slowestBytesPerSecond no source is slowed below this
 * @param clientReferences a client that holds more references than this is cut
 */
public record Caps(long softBytes, long hardBytes, long linkBytes, long slowestBytesPerSecond, long clientReferences) {
    public static final Caps DEFAULT = new Caps(64L << 20, 1L << 30, 16L << 30, 64 << 10, 1_000_000);

    public Caps {
        if (softBytes < 1
                || hardBytes < softBytes
                || linkBytes < 1
                || slowestBytesPerSecond < 1
                || clientReferences < 1) {
            throw new IllegalArgumentException(
                    "caps must be positive, and the hard cap must not be below the soft limit");
        }
    }
}
