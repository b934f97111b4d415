package dev.vatline.platform;

import java.util.random.RandomGenerator;

/** Waits between attempts. They are random, so that those who failed together do not come back together. */
public final class Backoff {
    private Backoff() {}

    /** From half of {@code longest} to all of it. */
    public static long jittered(long longest, RandomGenerator random) {
        return longest - random.nextLong(longest / 2 + 1);
    }

    /** Up to {@code first} after no failure, and twice as long after each, but never more than {@code last}. */
    public static long doubling(long first, long last, int failures, RandomGenerator random) {
        return jittered(Math.min(last, first << Math.min(failures, Long.numberOfLeadingZeros(first) - 1)), random);
    }
}
