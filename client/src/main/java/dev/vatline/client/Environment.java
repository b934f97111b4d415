package dev.vatline.client;

import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * All that differs between a client in a real process and one in a simulator.
 *
 * @param random used only on the loop, once the client has been made
 */
record Environment(Loop loop, Dialer dialer, RandomGenerator random, Threads threads) {
    /** Where the program's code runs, and how it waits. */
    interface Threads {
        /** Completes the program's futures. */
        Executor callbacks();

        /** Runs the calls on exported objects, one at a time and in order. */
        Executor objects();

        /** Runs a task beside all others. The result interrupts it, if that can be done. */
        Runnable start(Runnable task);

        /** Returns once {@code done} has completed, normally or not. A callback that waits so lets later ones go ahead. */
        void block(CompletableFuture<?> done);

        /** As {@link #block}, but later callbacks wait too. This is for overload, which must not reorder what they send. */
        void stall(CompletableFuture<?> done);

        /** As {@link #block}, but an interrupt neither ends the wait nor is lost. */
        default void blockUninterruptibly(CompletableFuture<?> done) {
            block(done);
        }

        /** Whether the current caller can be made to wait for room to send. */
        boolean mayPace();

        /** Whether the garbage collector may release references. Its timing cannot be reproduced. */
        boolean collects();

        /** Lets the threads end, once they have run what they were given. */
        void shutDown();
    }
}
