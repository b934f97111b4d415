package dev.vatline.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;

/**
 * Runs callbacks one at a time and in order. One that waits for a future lets the later ones go ahead, still one at a time.
 *
 * <p>Only a {@link ForkJoinPool} hears of such a wait. One that may not grow reports it on the waiting thread, and the later
 * callbacks then go to a new pool.
 */
final class CallbackThread implements Executor {
    private static final int IDLE_SECONDS = 60;

    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private ForkJoinPool current = newPool();

    /** Whether the current pool has a callback. It is given one at a time. */
    private boolean isBusy;

    @Override
    public synchronized void execute(Runnable callback) {
        waiting.add(callback);
        if (!isBusy) {
            startNext();
        }
    }

    private void startNext() {
        Runnable callback = waiting.poll();
        isBusy = callback != null;
        if (callback != null) {
            ForkJoinPool pool = current;
            pool.execute(() -> {
                try {
                    callback.run();
                } finally {
                    end(pool);
                }
            });
        }
    }

    private synchronized void end(ForkJoinPool pool) {
        if (pool.equals(current)) {
            startNext();
        } else {
            pool.shutdown();
        }
    }

    private synchronized void relieve(ForkJoinPool pool) {
        if (pool.equals(current)) {
            current = newPool();
            startNext();
        }
    }

    /** The last pool is never shut down, because a future can be asked for after the end. Its thread ends when idle. */
    private ForkJoinPool newPool() {
        var threads = ForkJoinPool.defaultForkJoinWorkerThreadFactory;
        return new ForkJoinPool(1, threads, null, true, 1, 1, 1, this::allowWait, IDLE_SECONDS, TimeUnit.SECONDS);
    }

    private boolean allowWait(ForkJoinPool pool) {
        if (isWaitingForFuture()) {
            relieve(pool);
        }
        return true;
    }

    /** A pool also hears of a wait for a condition, as in a queue that is full, and is not told which kind it is. */
    private static boolean isWaitingForFuture() {
        return StackWalker.getInstance()
                .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                        .dropWhile(name -> name.equals(CallbackThread.class.getName())
                                || name.equals(ForkJoinPool.class.getName()))
                        .limit(1)
                        .anyMatch(CompletableFuture.class.getName()::equals));
    }
}
