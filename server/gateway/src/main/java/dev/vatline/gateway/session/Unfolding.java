package dev.vatline.gateway.session;

import dev.vatline.client.Relay;
import dev.vatline.values.NameHandle;
import dev.vatline.wire.Outcome;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Lets one web thread at a time turn large values into objects, which can take fifty times their bytes. A thread does
 * nothing that waits until its task ends, and keeps none of those objects after that.
 */
public final class Unfolding {
    private static final long SMALL_BYTES = 128 << 10;
    private static final ReentrantLock LARGE = new ReentrantLock(true);
    private static final ThreadLocal<Unfolding> OF_THREAD = ThreadLocal.withInitial(Unfolding::new);

    private int depth;
    private long bytes;

    private Unfolding() {}

    public static void run(Runnable task) {
        Unfolding own = OF_THREAD.get();
        own.depth++;
        try {
            task.run();
        } finally {
            if (--own.depth == 0) {
                own.bytes = 0;
                if (LARGE.isHeldByCurrentThread()) {
                    LARGE.unlock();
                }
            }
        }
    }

    /** Comes before a task of {@link #run} reads a settled promise's value. */
    public static void makeRoomFor(Relay relay, NameHandle promise) {
        Outcome outcome = relay.peek(promise);
        makeRoomFor(outcome == null ? 0 : outcome.sizeBytes());
    }

    /** The same, for a value of this size. */
    public static void makeRoomFor(long valueBytes) {
        Unfolding own = OF_THREAD.get();
        if (own.depth == 0) {
            throw new IllegalStateException("nothing would give the room back");
        }
        own.bytes += valueBytes;
        if (own.bytes > SMALL_BYTES && !LARGE.isHeldByCurrentThread()) {
            LARGE.lock();
        }
    }
}
