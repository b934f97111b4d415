package dev.vatline.simulator.network;

import dev.vatline.simulator.machine.Processor;
import java.time.Duration;
import java.util.ArrayDeque;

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
    }

    long stalledBytes() {
        return stalledSinceNanos == FLOWING ? 0 : inFlightBytes;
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
            if (!passesStack(nowNanos)) {
                return;
            }
            Segment segment = inFlight.removeFirst().segment();
            inFlightBytes -= segment.sizeBytes();
            from.other().arrived(segment);
        }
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
