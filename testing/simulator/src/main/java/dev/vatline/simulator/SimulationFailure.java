package dev.vatline.simulator;

import org.jspecify.annotations.Nullable;

/** A run went wrong. The message has its seed, and what happened last. */
public final class SimulationFailure extends AssertionError {
    private static final int TRACE_LINES = Integer.getInteger("vatline.trace", 30);

    SimulationFailure(String problem, long seed, Trace trace, @Nullable Throwable cause) {
        super(problem + " (seed " + seed + ")\n" + trace.tail(TRACE_LINES), cause);
    }
}
