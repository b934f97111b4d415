package dev.vatline.kernel;

import java.util.Comparator;

/**
 * What a vat has done in the last few seconds, as its kernel's leader measured it.
 *
 * @param calls that its objects took
 * @param nanos that its kernel spent on its turns and its mail
 * @param millis how long that was measured for
 */
public record VatLoad(long vat, String name, long calls, long nanos, long millis) {
    public static final Comparator<VatLoad> BY_TIME =
            Comparator.comparingLong(VatLoad::nanos).thenComparingLong(VatLoad::calls);
    public static final Comparator<VatLoad> BY_CALLS = Comparator.comparingLong(VatLoad::calls);

    public double callsPerSecond() {
        return calls * 1e3 / Math.max(1, millis);
    }

    /** The share of one core that it took. */
    public double cores() {
        return nanos / 1e6 / Math.max(1, millis);
    }
}
