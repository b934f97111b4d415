package dev.vatline.runtime.program;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The turns that a node's threads run at once. Each may allocate an eighth of the heap, so together they could fill it.
 * One that would take them too far gives way: it is undone, and runs again in a queue with others that did. Nobody is told.
 */
public final class Crowd {
    /** Turns that each keep to their limit stay within this, if the heap has 512 MiB for each thread. */
    private static final long SHARED_BYTES = Runtime.getRuntime().maxMemory() / 4;

    /** A turn's claim grows by at least this much, so an ordinary turn makes none. */
    private static final long CLAIM_BYTES = 256 << 10;

    private final AtomicLong claimedBytes = new AtomicLong();
    private final Lock queue = new ReentrantLock(true);

    /** One kernel's place in the crowd. */
    final class Seat {
        private long bytes;
        private boolean mayGiveWay;
        private boolean hasGivenWay;

        /** Notes that the turn will have allocated this much, and returns whether it must give way instead. */
        boolean isCrowdedAt(long turnBytes) {
            if (turnBytes < bytes + CLAIM_BYTES) {
                return false;
            }
            long allBytes = claimedBytes.addAndGet(turnBytes - bytes);
            bytes = turnBytes;
            return allBytes > SHARED_BYTES && HeapGuard.looksFull((double) allBytes) && givesWay();
        }

        /** Gives way if other turns may be what fills the heap, and returns whether it did. */
        boolean givesWay() {
            hasGivenWay |= mayGiveWay && claimedBytes.get() > bytes;
            return hasGivenWay;
        }

        boolean hasGivenWay() {
            return hasGivenWay;
        }

        private Turn run(Programs programs, Delivery delivery, boolean isFirstTry) {
            Meter meter = Meter.current();
            mayGiveWay = isFirstTry;
            hasGivenWay = false;
            meter.seat = this;
            try {
                return programs.run(delivery);
            } finally {
                meter.seat = null;
                if (bytes > 0) {
                    claimedBytes.addAndGet(-bytes);
                    bytes = 0;
                }
            }
        }
    }

    /** For one kernel. */
    public Programs around(Programs programs) {
        Seat seat = new Seat();
        return delivery -> Names.isHost(delivery.object()) ? programs.run(delivery) : run(seat, programs, delivery);
    }

    private Turn run(Seat seat, Programs programs, Delivery delivery) {
        Turn turn = seat.run(programs, delivery, true);
        if (!seat.hasGivenWay) {
            return turn;
        }
        queue.lock();
        try {
            return seat.run(programs, delivery, false);
        } finally {
            queue.unlock();
        }
    }
}
