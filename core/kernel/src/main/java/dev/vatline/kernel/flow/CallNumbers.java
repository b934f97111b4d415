package dev.vatline.kernel.flow;

/**
 * Numbers each source's calls to a kernel, for {@link Window#sample}. A link's own numbers would not do: other frames take some,
 * and a steady pattern of those can take every sampled one for a long time. Nothing is saved, and sources may share a counter.
 */
public final class CallNumbers {
    private static final int COUNTERS = 509;

    private final long[] counters = new long[COUNTERS];

    /** A new counter starts at {@code first}, which must differ from one leader to the next, for samples to stay fair. */
    public long next(long source, int kernel, long first) {
        int index = Math.floorMod(source * 31 + kernel, COUNTERS);
        counters[index] = counters[index] == 0 ? first : counters[index] + 1;
        return counters[index];
    }
}
