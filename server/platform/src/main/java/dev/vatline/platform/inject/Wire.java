package dev.vatline.platform.inject;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a TCP connection across a distance: what is put in comes out later, whole and in order.
 *
 * <p>TCP hides loss as delay, and so does this. A lost segment is sent again a round trip and a quarter after the next
 * one that gets through, or after Linux's usual timeout if that is sooner. Everything behind it waits.
 */
final class Wire<T> {
    static final int SEGMENT_BYTES = 1448;
    static final long TIMEOUT_BEYOND_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MOST_DOUBLINGS = 6;

    private static final class Piece<T> {
        final T content;
        final int bytes;
        long dueNanos;

        Piece(T content, int bytes, long dueNanos) {
            this.content = content;
            this.bytes = bytes;
            this.dueNanos = dueNanos;
        }
    }

    private final RandomGenerator random;
    private final ArrayDeque<Piece<T>> pieces = new ArrayDeque<>(4);
    private final List<Piece<T>> lostUnnoticed = new ArrayList<>();
    private long heldBytes;

    Wire(RandomGenerator random) {
        this.random = random;
    }

    void put(T content, int bytes, long sentNanos, PathConditions route, long roundTripNanos) {
        long travelNanos = route.delayNanos() + (route.jitterNanos() == 0 ? 0 : random.nextLong(route.jitterNanos()));
        var piece = new Piece<>(content, bytes, sentNanos + travelNanos);
        pieces.add(piece);
        heldBytes += bytes;

        int segments = Math.max(1, Math.ceilDiv(bytes, SEGMENT_BYTES));
        long noticedNanos = roundTripNanos + roundTripNanos / 4;
        long timeoutNanos = roundTripNanos + TIMEOUT_BEYOND_ROUND_TRIP_NANOS;
        if (isLost(route.lossShare())) {
            // Nothing follows the last segment yet, so only a timeout can show that it was lost.
            long againNanos = lostAgainNanos(route, 2 * timeoutNanos);
            piece.dueNanos += timeoutNanos + againNanos;
            if (againNanos == 0) {
                lostUnnoticed.add(piece);
            }
            return;
        }
        for (Piece<T> lost : lostUnnoticed) {
            lost.dueNanos += Math.min(0, sentNanos + noticedNanos + travelNanos - lost.dueNanos);
        }
        lostUnnoticed.clear();
        if (segments > 1 && isLost(1 - Math.pow(1 - route.lossShare(), segments - 1))) {
            piece.dueNanos += noticedNanos + lostAgainNanos(route, timeoutNanos);
        }
    }

    /** The oldest piece, if its time has come. */
    @Nullable
    T take(long nowNanos) {
        if (pieces.isEmpty() || pieces.element().dueNanos - nowNanos > 0) {
            return null;
        }
        Piece<T> piece = pieces.remove();
        lostUnnoticed.remove(piece);
        heldBytes -= piece.bytes;
        return piece.content;
    }

    boolean isEmpty() {
        return pieces.isEmpty();
    }

    long nextDueNanos() {
        return pieces.element().dueNanos;
    }

    long heldBytes() {
        return heldBytes;
    }

    List<T> takeAll() {
        List<T> all = pieces.stream().map(piece -> piece.content).toList();
        pieces.clear();
        lostUnnoticed.clear();
        heldBytes = 0;
        return all;
    }

    /** The time lost to further copies of a segment being lost too. */
    private long lostAgainNanos(PathConditions route, long timeoutNanos) {
        long nanos = 0;
        for (int doublings = 0; doublings < MOST_DOUBLINGS && isLost(route.lossShare()); doublings++) {
            nanos += timeoutNanos << doublings;
        }
        return nanos;
    }

    private boolean isLost(double share) {
        return share > 0 && random.nextDouble() < share;
    }
}
