package dev.vatline.runtime.program;

import java.time.Duration;

/**
 * What one turn may use, besides memory.
 *
 * @param steps method calls and loop iterations
 * @param depth nested calls of the program's own methods
 * @param time of the processor, and of waiting, inside the JDK's methods too
 * @param canBlock whether the code is trusted, and so may be found reading a socket or waiting for a lock
 */
record TurnBudget(long steps, int depth, Duration time, boolean canBlock) {
    /** Well below the silence after which followers elect a new leader. */
    private static final Duration TIME = Duration.ofMillis(500);

    static final TurnBudget DEPLOYED = new TurnBudget(50_000_000, 1000, TIME, false);

    /** For a thread that trusted code has started. */
    static final TurnBudget OUTSIDE_TURNS = new TurnBudget(Long.MAX_VALUE, Integer.MAX_VALUE, TIME, true);

    TurnBudget withTime(Duration limit) {
        return new TurnBudget(steps, depth, limit, canBlock);
    }

    TurnBudget blocking() {
        return new TurnBudget(steps, depth, time, true);
    }
}
