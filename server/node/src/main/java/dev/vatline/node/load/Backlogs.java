package dev.vatline.node.load;

import dev.vatline.platform.Loop;

/** Remembers when a spread kernel that this node leads was last behind with its work. Any loop may use it. */
public final class Backlogs {
    /** As long as a {@link StallWatch}'s trial. */
    private static final long PRESENT_MILLIS = 1_000;

    /** A node that has just caught up has no time to spare for another's kernel. */
    private static final long RECENT_MILLIS = 5_000;

    private final Loop clock;
    private volatile long behindMillis;

    public Backlogs(Loop clock) {
        this.clock = clock;
        behindMillis = clock.steadyMillis() - RECENT_MILLIS;
    }

    public void noteBehind() {
        behindMillis = clock.steadyMillis();
    }

    public boolean isRecent() {
        return clock.steadyMillis() - behindMillis < RECENT_MILLIS;
    }

    boolean isPresent() {
        return clock.steadyMillis() - behindMillis < PRESENT_MILLIS;
    }
}
