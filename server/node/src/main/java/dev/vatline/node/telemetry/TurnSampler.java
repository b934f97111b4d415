package dev.vatline.node.telemetry;

import java.util.SplittableRandom;

/** Chooses the turns that are timed: a kernel's first few in each second, and a random share of the rest. */
final class TurnSampler {
    private static final int EXACT_TURNS = 100;
    private static final int ONE_IN = 128;
    private static final long PERIOD_NANOS = 1_000_000_000;

    /** @param turns how many it stands for */
    record Sample(String program, String method, boolean succeeded, int turns, long startNanos, long ranNanos) {}

    /** A fixed stride could meet the same method of a chain each time. */
    private final SplittableRandom dice = new SplittableRandom(0);

    private int exactTurnsLeft = EXACT_TURNS;
    private long period;

    /** How many turns the next one stands for, or zero if it is not to be timed. */
    int next() {
        if (exactTurnsLeft > 0) {
            exactTurnsLeft--;
            return 1;
        }
        return dice.nextInt(ONE_IN) == 0 ? ONE_IN : 0;
    }

    void advanceTo(long nowNanos) {
        if (nowNanos / PERIOD_NANOS != period) {
            period = nowNanos / PERIOD_NANOS;
            exactTurnsLeft = EXACT_TURNS;
        }
    }
}
