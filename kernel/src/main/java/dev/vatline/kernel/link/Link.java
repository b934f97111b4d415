package dev.vatline.kernel.link;

import dev.vatline.kernel.Output;
import dev.vatline.kernel.Settings;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when to send what to one peer, over a network that may lose, repeat or reorder packets. It sends again from
 * the first unacknowledged frame. Nothing here is stored: a new leader just starts from there.
 */
final class Link {
    private static final long NEVER = Long.MAX_VALUE;

    private static final int DOUBTFUL_WINDOW_BYTES = 64 << 10;
    private static final int PACKET_BYTES = 256 << 10;
    private static final int FRAME_COST_BYTES = 400;
    private static final int MAX_DOUBLINGS = 2;
    private static final int REPLY_BYTES = 1 << 20;

    /** A sender with less than this unacknowledged is held back by no window. */
    private static final int QUIET_BYTES = 8 << 10;

    final int peer;
    final Outbox outbox;
    private final Settings settings;
    private final Flight flight;

    /** Its key in the set of links that wait for a time. */
    long scheduledMillis = NEVER;

    boolean isTouched;

    private long transmitted;
    private long inFlightBytes;
    private long owedBytes;
    private long rewoundAt = -1;
    private long transmitMillis = NEVER;
    private long resendMillis = NEVER;
    private long owedSinceMillis = NEVER;
    private int timeouts;
    private boolean owesReply;
    private boolean asks;
    private boolean sawGap;
    private boolean waitsForWindow;
    private boolean isCountedAsDoubtful;

    Link(int peer, Outbox outbox, Settings settings, Flight flight) {
        this.flight = flight;
        this.peer = peer;
        this.outbox = outbox;
        this.settings = settings;
        transmitted = outbox.acknowledged();
    }

    long dueMillis() {
        return Math.min(transmitMillis, resendMillis);
    }

    /** How long frames have waited with no acknowledgment of any. */
    long stalledMillis(long nowMillis) {
        return owedSinceMillis == NEVER ? 0 : nowMillis - owedSinceMillis;
    }

    /**
     * Whether the link is moving, and has more than this unacknowledged. Small frames take their receiver longer than
     * their bytes suggest. They count for more, but not so much that a sender would wait with no acknowledgment due.
     */
    boolean isMovingWith(long limitBytes) {
        long bytes = outbox.backlogBytes();
        long frames = outbox.sealed() - outbox.acknowledged();
        return timeouts == 0 && bytes + Math.min(frames * FRAME_COST_BYTES, bytes * 3 / 2) > limitBytes;
    }

    /** Sends what is waiting at the next seal, or lets it wait a little for other traffic. */
    void transmitBy(long nowMillis, boolean isUrgent) {
        transmitMillis = Math.min(transmitMillis, isUrgent ? nowMillis : nowMillis + settings.lazyMillis());
    }

    /** Notes that the peer should hear how far its frames have got. */
    void oweReply(long nowMillis, int receivedBytes, boolean isUrgent) {
        owesReply = true;
        owedBytes += receivedBytes;
        if (isUrgent || owedBytes >= QUIET_BYTES) {
            transmitBy(nowMillis, isUrgent || owedBytes >= REPLY_BYTES);
        } else {
            transmitMillis = Math.min(transmitMillis, nowMillis + settings.quietAcknowledgmentMillis());
        }
    }

    void reportGap(long nowMillis) {
        sawGap = true;
        oweReply(nowMillis, 0, true);
    }

    /** Starts again from the first unacknowledged frame, if the peer has anything left to confirm. */
    void rewind(long nowMillis) {
        if (outbox.passed() < outbox.sent()) {
            transmitted = outbox.acknowledged();
            rewoundAt = transmitted;
            setInFlight(0);
            asks = true;
            transmitBy(nowMillis, true);
        }
    }

    void reroute(long nowMillis) {
        timeouts = 0;
        resendMillis = NEVER;
        rewind(nowMillis);
    }

    void heard(Packet packet, long nowMillis) {
        long before = outbox.acknowledged() + outbox.passed();
        setInFlight(Math.max(0, inFlightBytes - outbox.acknowledge(packet.received(), packet.passed())));
        transmitted = Math.max(transmitted, outbox.acknowledged());
        if (outbox.acknowledged() + outbox.passed() > before) {
            owedSinceMillis = outbox.acknowledged() < outbox.sent() ? nowMillis : NEVER;
            timeouts = 0;
            resendMillis = outbox.passed() < transmitted ? nowMillis + settings.resendMillis() : NEVER;
            if (waitsForWindow) {
                transmitBy(nowMillis, true);
            }
        }
        if (packet.sawGap() && packet.received() == outbox.acknowledged() && rewoundAt != packet.received()) {
            rewind(nowMillis);
        }
        if (packet.asks()) {
            oweReply(nowMillis, 0, true);
        }
    }

    /** Puts out what is due. The outbox must have been sealed. */
    void transmit(long nowMillis, Gate gate, List<Output> outputs) {
        if (resendMillis <= nowMillis) {
            timeouts++;
            resendMillis = NEVER;
            rewind(nowMillis);
        }
        if (transmitMillis > nowMillis) {
            return;
        }
        for (List<Bundle> bundles = nextBundles(); !bundles.isEmpty() || owesReply || asks; bundles = nextBundles()) {
            Packet packet =
                    new Packet(gate.received(peer), gate.passed(peer), outbox.acknowledged(), asks, sawGap, bundles);
            outputs.add(new Output.ForKernel(peer, packet.encode(), asks || !bundles.isEmpty()));
            owesReply = false;
            asks = false;
            sawGap = false;
            owedBytes = 0;
        }
        waitsForWindow = transmitted < outbox.sent();
        // No acknowledgment of its own will come to wake a link that is waiting for the others.
        transmitMillis = waitsForWindow && inFlightBytes == 0 ? nowMillis + Links.CROWDED_MILLIS : NEVER;
        if (owedSinceMillis == NEVER && outbox.acknowledged() < outbox.sent()) {
            owedSinceMillis = nowMillis;
        }
        if (resendMillis == NEVER && outbox.passed() < outbox.sent()) {
            resendMillis = nowMillis + (settings.resendMillis() << Math.min(timeouts, MAX_DOUBLINGS));
        }
    }

    private List<Bundle> nextBundles() {
        List<Bundle> bundles = new ArrayList<>();
        boolean isDoubtful = timeouts > 0;
        long limit = Math.min(inFlightBytes + PACKET_BYTES, isDoubtful ? DOUBTFUL_WINDOW_BYTES : Links.WINDOW_BYTES);
        while (transmitted < outbox.sent()
                && inFlightBytes < limit
                && (outbox.backlogBytes() <= DOUBTFUL_WINDOW_BYTES || !flight.isFull(isDoubtful))) {
            Bundle bundle = outbox.bundleAfter(transmitted);
            bundles.add(bundle);
            transmitted = bundle.lastSequence();
            setInFlight(inFlightBytes + bundle.bytes().length);
        }
        return bundles;
    }

    private void setInFlight(long bytes) {
        flight.add(isCountedAsDoubtful, -inFlightBytes);
        inFlightBytes = bytes;
        isCountedAsDoubtful = timeouts > 0;
        flight.add(isCountedAsDoubtful, bytes);
    }
}
