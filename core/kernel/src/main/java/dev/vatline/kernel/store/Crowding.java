package dev.vatline.kernel.store;

/**
 * Counts the alarms that are set for each time, to say which times are crowded. Times share counters, and a new leader counts from
 * zero, so an answer can be wrong. That costs only fairness.
 */
final class Crowding {
    private static final int WINDOW_MILLIS = 128;

    /** A prime, so that whole seconds and minutes do not share counters. */
    private static final int COUNTERS = 16_381;

    private final short[] instants = new short[COUNTERS];
    private final short[] windows = new short[COUNTERS];
    private final int mostAtAnInstant;
    private final int mostInAWindow;

    /** With the usual {@code partBytes}, an instant takes 256 alarms and a window 4,096, which is about as many as a kernel can run. */
    Crowding(int partBytes) {
        mostAtAnInstant = partBytes / 512;
        mostInAWindow = partBytes / 32;
    }

    boolean isCrowded(long millis) {
        return instants[index(millis)] >= mostAtAnInstant || windows[index(millis / WINDOW_MILLIS)] >= mostInAWindow;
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
