package dev.vatline.kernel.flow;

/**
 * Says how long a kernel may work before its loop reads the sockets again. Turns go before intake: after a step that left
 * work undone, the next lasts twice as long as all that came between them. So a kernel that is behind does not take calls
 * faster than it runs them, and one that only has slow turns comes back to its sockets after each.
 */
public final class StepTimer {
    private static final int TURNS_TO_INTAKE = 2;

    /** One long gap may have been a pause of the whole process, so a step is longer than this only after two in a row. */
    static final long LONG_NANOS = 20_000_000;

    static final long LONGEST_NANOS = 200_000_000;

    private long endNanos;
    private long intakeSinceNanos;
    private long lastIntakeNanos;
    private boolean isBehind;

    /** Returns how long other things have kept a kernel that is behind from its work. */
    public long start(long nowNanos) {
        long otherNanos = isBehind ? nowNanos - endNanos : 0;
        long intakeNanos = isBehind ? nowNanos - intakeSinceNanos : 0;
        long mostNanos = Math.clamp(TURNS_TO_INTAKE * lastIntakeNanos, LONG_NANOS, LONGEST_NANOS);
        endNanos = nowNanos + Math.clamp(TURNS_TO_INTAKE * intakeNanos, Costs.QUANTUM_NANOS, mostNanos);
        lastIntakeNanos = intakeNanos;
        return otherNanos;
    }

    public boolean isOver(long nowNanos) {
        return nowNanos - endNanos > 0;
    }

    public void stop(long nowNanos, boolean hasMoreWork) {
        endNanos = nowNanos;
        intakeSinceNanos = nowNanos;
        isBehind = hasMoreWork;
    }

    /** Leaves a seal's time out of the intake. Otherwise long steps and long seals would lengthen each other. */
    public void sealed(long nowNanos) {
        intakeSinceNanos = nowNanos;
    }
}
