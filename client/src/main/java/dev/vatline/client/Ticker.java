package dev.vatline.client;

import dev.vatline.platform.Loop;

/** A session's timer. A gateway has thousands of sessions in its node's own process, and those that owe nothing doze. */
final class Ticker {
    private static final long DOZE_NANOS = 15_000_000_000L;

    private final Loop loop;
    private final Runnable tick;
    private Loop.Timer timer = () -> {};
    private boolean isDozing;

    Ticker(Loop loop, Runnable tick) {
        this.loop = loop;
        this.tick = tick;
    }

    /** Asks for the next tick, which comes late if it may doze. Returns whether it was dozing until now. */
    boolean again(boolean mayDoze) {
        boolean wasDozing = isDozing;
        isDozing = mayDoze;
        timer = loop.schedule(mayDoze ? DOZE_NANOS : Pulse.TICK_NANOS, tick);
        return wasDozing;
    }

    void wake() {
        if (isDozing) {
            timer.cancel();
            again(false);
        }
    }

    void stop() {
        isDozing = false;
        timer.cancel();
    }
}
