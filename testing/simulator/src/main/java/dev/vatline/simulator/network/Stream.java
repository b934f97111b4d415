package dev.vatline.simulator.network;

import dev.vatline.simulator.machine.Processor;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One direction of a connection: segments in flight, in order. It stalls while its route is cut. */
final class Stream {
    /** How long a sender goes on trying when nothing gets through. */
    static final long PATIENCE_NANOS = Duration.ofSeconds(90).toNanos();

    private static final long FLOWING = -1;

    /** TCP's waits before it sends a dropped segment again. */
    private static final long FIRST_RETRY_NANOS = 100_000_000;

    private static final long LAST_RETRY_NANOS = 1_000_000_000;

    private record InFlight(long dueNanos, Segment segment) {}

    private final SimulatedNetwork network;
    private final Socket from;
    private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>(2);
    private long lastDueNanos;
    private long inFlightBytes;
    private long stalledSinceNanos = FLOWING;

    /** What was due by this time has passed the receiver's network stack, or will have when the hold ends. */
    private long passedNanos = -1;

    private long heldUntilNanos;
    private long retryNanos;

    /** How many of the bytes in flight have crossed the route's bottleneck. */
    private long crossedBytes;

    private boolean isAtBottleneck;

    Stream(SimulatedNetwork network, Socket from) {
        this.network = network;
        this.from = from;
    }

    /** The segment arrives after the delay, or after the one before it. */
    void add(Segment segment, long delayNanos) {
        lastDueNanos = Math.max(lastDueNanos, network.timeline().nowNanos() + delayNanos);
        inFlight.add(new InFlight(lastDueNanos, segment));
        inFlightBytes += segment.sizeBytes();
        network.timeline().at(lastDueNanos, this::flow);
    }

    void loseAll() {
        inFlight.clear();
        inFlightBytes = 0;
        crossedBytes = 0;
    }

    /** What its sender sees waiting. */
    long backlogBytes() {
        if (stalledSinceNanos != FLOWING) {
            return inFlightBytes;
        }
        Bottleneck bottleneck = bottleneck();
        return bottleneck == null ? 0 : Math.max(0, inFlightBytes - crossedBytes - bottleneck.hiddenBytes);
    }

    /** How much is waiting for the bottleneck, up to a limit. */
    long dueBytes(long most) {
        long bytes = -crossedBytes;
        for (InFlight next : inFlight) {
            if (bytes >= most || next.dueNanos() > network.timeline().nowNanos()) {
                break;
            }
            bytes += next.segment().sizeBytes();
        }
        return Math.clamp(bytes, 0, most);
    }

    void crossed(long bytes) {
        crossedBytes = Math.min(crossedBytes + bytes, inFlightBytes);
        isAtBottleneck = false;
        flow();
    }

    /** Whether the connection has not been made, because its route is cut. Closing it then leaves no trace. */
    boolean isStalledOpening() {
        return !inFlight.isEmpty()
                && inFlight.getFirst().segment() instanceof Segment.Open
                && passage() == Passage.BLOCKED;
    }

    /** Whether TCP is waiting to send something again. */
    boolean isHeldUp() {
        return stalledSinceNanos != FLOWING || retryNanos > 0;
    }

    /** Hands over what is due, if the route allows. */
    void flow() {
        long nowNanos = network.timeline().nowNanos();
        while (!inFlight.isEmpty() && inFlight.getFirst().dueNanos() <= nowNanos) {
            if (passage() != Passage.OPEN) {
                stall(nowNanos);
                return;
            }
            stalledSinceNanos = FLOWING;
            if (!passesBottleneck() || !passesStack(nowNanos)) {
                return;
            }
            Segment segment = inFlight.removeFirst().segment();
            inFlightBytes -= segment.sizeBytes();
            crossedBytes = Math.max(0, crossedBytes - segment.sizeBytes());
            from.other().arrived(segment);
        }
    }

    private boolean passesBottleneck() {
        Bottleneck bottleneck = bottleneck();
        if (bottleneck == null || crossedBytes >= inFlight.getFirst().segment().sizeBytes()) {
            return true;
        }
        if (!isAtBottleneck) {
            isAtBottleneck = true;
            bottleneck.add(this);
        }
        return false;
    }

    private @Nullable Bottleneck bottleneck() {
        return network.bottleneck(from.host(), from.other().host());
    }

    /** All that is due crosses the receiver's network stack as one segment. If that is dropped, it comes again later. */
    private boolean passesStack(long nowNanos) {
        Processor receiver = from.other().host().processor();
        if (receiver.isFree() || nowNanos < heldUntilNanos) {
            return receiver.isFree();
        }
        if (inFlight.getFirst().dueNanos() <= passedNanos) {
            return true;
        }
        if (receiver.isStackFull()) {
            retryNanos = Math.clamp(2 * retryNanos, FIRST_RETRY_NANOS, LAST_RETRY_NANOS);
            heldUntilNanos = nowNanos + retryNanos;
        } else {
            retryNanos = 0;
            passedNanos = nowNanos;
            heldUntilNanos = receiver.passSegments(1);
        }
        network.timeline().at(heldUntilNanos, this::flow);
        return false;
    }

    private Passage passage() {
        return network.passage(from.host(), from.other().host());
    }

    private void stall(long nowNanos) {
        network.stalled(this);
        if (stalledSinceNanos == FLOWING) {
            stalledSinceNanos = nowNanos;
            giveUpLater(nowNanos);
        }
    }

    private void giveUpLater(long sinceNanos) {
        network.timeline().after(PATIENCE_NANOS, () -> {
            if (stalledSinceNanos != sinceNanos || inFlight.isEmpty()) {
                return;
            }
            if (passage() == Passage.FROZEN) {
                giveUpLater(sinceNanos);
            } else {
                from.abandon("the connection timed out");
            }
        });
    }
}
