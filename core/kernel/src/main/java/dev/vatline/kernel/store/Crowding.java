package dev.vatline.kernel.store;

/**
 * Counts the alarms that are set for each time, to say which times are crowded. Times share counters, and a new leader counts from
 * zero, so an answer can be wrong. That costs only fairness.
 */
final class Crowding {
    static final int MOST_AT_AN_INSTANT = 256;

    /** With {@link #WINDOW_MILLIS}, that is about as many timers as a kernel can run. */
    private static final int MOST_IN_A_WINDOW = 4096;

    private static final int WINDOW_MILLIS = 128;

    /** A prime, so that whole seconds and minutes do not share counters. */
    private static final int COUNTERS = 16_381;

    private final short[] instants = new short[COUNTERS];
    private final short[] windows = new short[COUNTERS];

    boolean isCrowded(long millis) {
        return instants[index(millis)] >= MOST_AT_AN_INSTANT
                || windows[index(millis / WINDOW_MILLIS)] >= MOST_IN_A_WINDOW;
    }

    void count(long millis, int change) {
        add(instants, index(millis), change);
        add(windows, index(millis / WINDOW_MILLIS), change);
    }

    private static void add(short[] counters, int index, int change) {
        counters[index] = (short) Math.clamp((long) counters[index] + change, 0, Short.MAX_VALUE);
    }

    private static int index(long key) {
        return Math.floorMod(key, COUNTERS);
    }
}
