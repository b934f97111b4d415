package dev.vatline.bench.load;

import java.util.SplittableRandom;

/**
 * Random numbers as pure functions of their inputs, so that a vat needs no generator in its state and a checker can work
 * out what the vat drew. Sums of them are checksums that do not depend on order.
 */
public final class Mix {
    private Mix() {}

    public static long of(long first, long second) {
        return new SplittableRandom(new SplittableRandom(first).nextLong() ^ second).nextLong();
    }

    public static long of(long first, long second, long third) {
        return of(of(first, second), third);
    }

    /** From zero up to, but not including, one. */
    public static double unit(long random) {
        return (random >>> 11) * 0x1.0p-53;
    }

    public static int below(int bound, long random) {
        return (int) (unit(random) * bound);
    }
}
