package dev.vatline.node.drive;

/**
 * A pause for all but brief work, after a slow turn or a whole step of turns that answered nobody. A call needs four rounds of the loop for each commit: to be read, to
 * run, to hear of its sync and to be written. Beside a chain of slow turns it would wait for one of them in each round.
 */
final class Respite {
    private static final long SLOW_NANOS = 2_000_000;
    private static final long LONGEST_NANOS = 2_000_000;

    private long lookedNanos;
    private long slowNanos;
    private boolean wasSlow;
    private boolean isOn;

    /** It is on for the step after a slow turn, and then while a batch is committing. */
    void startStep(long nowNanos, boolean isCommitting) {
        isOn = wasSlow || (isOn && isCommitting && remainingNanos(nowNanos) > 0);
        wasSlow = false;
        lookedNanos = nowNanos;
    }

    /** Follows each piece of work. */
    void look(long nowNanos) {
        if (nowNanos - lookedNanos > SLOW_NANOS) {
            noteSlow(nowNanos);
        }
        lookedNanos = nowNanos;
    }

    void noteSlow(long nowNanos) {
        if (!isOn) {
            wasSlow = true;
            slowNanos = nowNanos;
        }
    }

    boolean isOn() {
        return isOn;
    }

    long remainingNanos(long nowNanos) {
        return LONGEST_NANOS - (nowNanos - slowNanos);
    }
}
