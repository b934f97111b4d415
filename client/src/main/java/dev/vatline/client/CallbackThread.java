package dev.vatline.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/**
 * Runs callbacks one at a time and in order. One that waits for a future lets the later ones go ahead, still one at a time.
 *
 * <p>Only a {@link ForkJoinPool} hears of such a wait, and starts a stand-in. But it then keeps both threads at work, so a pool
 * that has had a stand-in is given no further callback.
 */
final class CallbackThread implements Executor {
    /** While this is not empty, the current shift is in its pool's queue, once. */
    private final Queue<Runnable> waiting = new ArrayDeque<>();

    private Shift current = new Shift();

    @Override
    public synchronized void execute(Runnable callback) {
        waiting.add(callback);
        if (waiting.size() == 1) {
            current.offerWork();
        }
    }

    private synchronized @Nullable Runnable begin(Shift shift) {
        if (!shift.equals(current)) {
            return null;
        }
        if (shift.isBusy) {
            relieve();
            return null;
        }
        shift.isBusy = true;
        Runnable callback = waiting.remove();
        shift.offerWork();
        return callback;
    }

    private synchronized void end(Shift shift) {
        shift.isBusy = false;
        if (shift.equals(current) && shift.pool.getPoolSize() > 1) {
            relieve();
        }
        if (!shift.equals(current)) {
            shift.pool.shutdown();
        }
    }

    private void relieve() {
        current = new Shift();
        current.offerWork();
    }

    /** The last pool is never shut down, because a future can be asked for after the end. Its thread ends when idle. */
    private final class Shift implements Runnable {
        final ForkJoinPool pool = new ForkJoinPool(1, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);
        boolean isBusy;

        void offerWork() {
            if (!waiting.isEmpty()) {
                pool.execute(this);
            }
        }

        @Override
        public void run() {
            Runnable callback = begin(this);
            if (callback != null) {
                try {
                    callback.run();
                } finally {
                    end(this);
                }
            }
        }
    }
}
