package dev.vatline.platform;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread of control and its clocks. Each piece of state belongs to one loop. Only {@link #execute} and
 * {@link #hand} may be called from outside it.
 */
public interface Loop {
    /** A task that has not run yet. */
    interface Timer {
        void cancel();
    }

    /** Runs a task later, after those already waiting. */
    void execute(Runnable task);

    /**
     * As {@link #execute}, for taking a packet that another thread has read. Such tasks keep their order, and may pass others. Unless
     * one is urgent it waits for the end of a {@linkplain #doze nap}, as its packet would in a socket. The loop must have been given
     * an ordinary task before. See journal/design/couriers.md.
     */
    default void hand(Runnable task, boolean isUrgent) {
        execute(task);
    }

    /** As {@link #execute}, from this loop. What the task sends may share a write with what has just been sent. */
    default void beforeWriting(Runnable task) {
        execute(task);
    }

    Timer schedule(long delayNanos, Runnable task);

    /**
     * Runs work that blocks, such as a sync, away from the loop. Then runs {@code then} on the loop, with what the work
     * threw or with null. Two pieces of work may run at once, and end in either order.
     */
    void offload(Runnable work, Consumer<@Nullable RuntimeException> then);

    /**
     * As {@link #offload}, for work that is usually over in less than a millisecond. A loop with nothing else to do may
     * run it itself, which saves waking two threads. So nothing that must be on time may depend on this loop.
     */
    default void offloadUnlessIdle(Runnable work, Consumer<@Nullable RuntimeException> then) {
        offload(work, then);
    }

    /** As {@link #offload}, for long work that no call waits for. Its thread may get less of a core than others do. */
    default void offloadChore(Runnable work, Consumer<@Nullable RuntimeException> then) {
        offload(work, then);
    }

    /** As {@link #offload}, for work that needs a core, and seldom waits for a disk. */
    default void offloadComputing(Runnable work, Consumer<@Nullable RuntimeException> then) {
        offload(work, then);
    }

    /**
     * For this long, packets and timers may wait {@code napNanos} for each other, and share one waking of the thread.
     * Tasks and {@linkplain Connection#markUrgent urgent} connections do not wait.
     */
    default void doze(long nanos, long napNanos) {}

    /**
     * A clock that runs while this loop has something to do, and so also while it waits for a core. It stands still if
     * that is not measured.
     */
    default long busyNanos() {
        return 0;
    }

    /** Says that the caller is about to change this loop's state. The simulator fails a run in which another loop does. */
    default void requireOwner() {}

    /** A clock that never goes back, from an arbitrary start. */
    long steadyNanos();

    default long steadyMillis() {
        return Math.floorDiv(steadyNanos(), 1_000_000);
    }

    /** The steady clock, plus any time that a simulation has skipped. Programs' time goes by it, and no timeout does. */
    default long elapsedMillis() {
        return steadyMillis();
    }

    /** Since the epoch. It can jump either way, and be wrong by any amount. */
    long wallMillis();

    /** The same clock, as finely as it can be read. */
    default long wallMicros() {
        return wallMillis() * 1_000;
    }
}
