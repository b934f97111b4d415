package dev.vatline.client;

import dev.vatline.platform.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs all of a client's code on its loop, so that a simulation with one thread can reproduce it. */
final class LoopThreads implements Environment.Threads {
    private final Loop loop;
    private final Waiter waiter;
    private int callbacksRunning;

    LoopThreads(Loop loop, Waiter waiter) {
        this.loop = loop;
        this.waiter = waiter;
    }

    @Override
    public Executor callbacks() {
        return task -> loop.execute(() -> {
            callbacksRunning++;
            try {
                task.run();
            } finally {
                callbacksRunning--;
            }
        });
    }

    @Override
    public Executor objects() {
        return callbacks();
    }

    @Override
    public Runnable start(Runnable task) {
        callbacks().execute(task);
        return () -> {};
    }

    @Override
    public void block(CompletableFuture<?> done) {
        if (!done.isDone()) {
            waiter.waitUntil(done::isDone);
        }
    }

    @Override
    public void stall(CompletableFuture<?> done) {
        block(done);
    }

    @Override
    public boolean mayPace() {
        return callbacksRunning == 0;
    }

    @Override
    public boolean collects() {
        return false;
    }

    @Override
    public void shutDown() {
        // The loop belongs to whoever opened the client.
    }
}
