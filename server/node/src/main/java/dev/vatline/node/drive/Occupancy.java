package dev.vatline.node.drive;

import dev.vatline.platform.Loop;

/** A clock that runs while a kernel's loop is busy, and while the kernel rests between portions with work waiting. */
final class Occupancy {
    private final Loop loop;
    private boolean isResting;
    private long restedNanos;

    /** How long the loop had been idle when the present rest began. */
    private long idleBeforeNanos;

    Occupancy(Loop loop) {
        this.loop = loop;
    }

    void setResting(boolean value) {
        if (value && !isResting) {
            idleBeforeNanos = idleNanos();
        } else if (!value && isResting) {
            restedNanos += idleNanos() - idleBeforeNanos;
        }
        isResting = value;
    }

    long nanos() {
        return loop.busyNanos() + restedNanos + (isResting ? idleNanos() - idleBeforeNanos : 0);
    }

    private long idleNanos() {
        return loop.steadyNanos() - loop.busyNanos();
    }
}
