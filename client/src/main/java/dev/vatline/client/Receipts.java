package dev.vatline.client;

import dev.vatline.wire.session.Event;
import dev.vatline.wire.session.FromClient;

/** Which of the kernel's events have been handled, and which of those it has been told about. */
final class Receipts {
    /** An acknowledgment waits for other traffic or for the next tick, unless this much has gathered. */
    private static final int LAZY_EVENTS = 256;

    private static final int LAZY_BYTES = 256 << 10;

    private long seen;
    private long acknowledged;
    private long unacknowledgedBytes;

    long seen() {
        return seen;
    }

    /** Returns whether this is the next event, and not one that a new connection repeats. */
    boolean accept(long number, Event event) {
        if (number != seen + 1) {
            return false;
        }
        seen = number;
        unacknowledgedBytes += event.sizeBytes();
        return true;
    }

    boolean isOwed(boolean canRide) {
        return seen > acknowledged
                && (canRide || seen - acknowledged >= LAZY_EVENTS || unacknowledgedBytes >= LAZY_BYTES);
    }

    FromClient.Acknowledge acknowledge() {
        acknowledged = seen;
        unacknowledgedBytes = 0;
        return new FromClient.Acknowledge(seen);
    }
}
