package dev.vatline.simulator;

import dev.vatline.simulator.machine.Timeline;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs a world's events, and turns whatever goes wrong in them into a {@link SimulationFailure}. */
final class Engine {
    /** Computing is free here, so without this bound a busy loop would stop the clock for ever. */
    private static final long MAX_EVENTS_PER_INSTANT = 20_000_000;

    private final Timeline timeline = new Timeline();
    private final Trace trace = new Trace(timeline);
    private final long seed;
    private final SplittableRandom random;
    private @Nullable SimulationFailure failure;
    private long eventsThisInstant;
    private boolean isRunning;

    Engine(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
    }

    Timeline timeline() {
        return timeline;
    }

    Trace trace() {
        return trace;
    }

    SplittableRandom newRandom() {
        return random.split();
    }

    SimulationFailure failure(String problem, @Nullable Throwable cause) {
        return new SimulationFailure(problem, seed, trace, cause);
    }

    /** Ends the run after the present event. */
    void abort(String problem, Throwable cause) {
        if (failure == null) {
            failure = failure(problem + ": " + cause, cause);
        }
    }

    void run(long nanos) {
        runUntil(() -> false, nanos);
    }

    /** Asks after every event. Returns false if the time ran out first. */
    boolean runUntil(BooleanSupplier done, long limitNanos) {
        if (isRunning) {
            throw new IllegalStateException("code that runs inside the simulation cannot wait for it");
        }
        isRunning = true;
        try {
            long endNanos = timeline.nowNanos() + limitNanos;
            while (!done.getAsBoolean()) {
                if (timeline.nextDueNanos() > endNanos) {
                    timeline.runUntil(endNanos);
                    return done.getAsBoolean();
                }
                step();
            }
            return true;
        } finally {
            isRunning = false;
        }
    }

    /** As {@link #runUntil}, for a question that is too dear to ask after every event. */
    boolean pollUntil(BooleanSupplier done, Duration interval, Duration limit) {
        for (long polls = limit.dividedBy(interval); polls > 0; polls--) {
            if (done.getAsBoolean()) {
                return true;
            }
            run(interval.toNanos());
        }
        return done.getAsBoolean();
    }

    private void step() {
        eventsThisInstant = timeline.nextDueNanos() == timeline.nowNanos() ? eventsThisInstant + 1 : 0;
        if (eventsThisInstant > MAX_EVENTS_PER_INSTANT) {
            throw failure("something keeps working, and lets no time pass", null);
        }
        try {
            timeline.step();
        } catch (RuntimeException | AssertionError e) {
            abort("an event threw", e);
        }
        if (failure != null) {
            throw failure;
        }
    }
}
