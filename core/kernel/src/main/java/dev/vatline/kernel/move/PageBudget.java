package dev.vatline.kernel.move;

import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.flow.Portion;

/**
 * Lets moves handle a few pages in a seal, as heavy work. So they slow down before a log that is behind stops the vats. A page counts
 * as what it held, so one seal takes hundreds of small vats.
 */
final class PageBudget {
    static final int PAGES = 8;

    private static final long GAP_MILLIS = 2;

    private final long mostBytes;
    private Pressure pressure = Pressure.NONE;
    private long nextMillis = Long.MIN_VALUE;
    private long startNanos;
    private long spentBytes;

    PageBudget(long pageBytes) {
        mostBytes = PAGES * pageBytes;
    }

    long dueMillis(long nowMillis) {
        return Math.max(nextMillis, nowMillis);
    }

    /** Returns whether pages may be handled now. If so, {@link #close} must follow. */
    boolean open(long nowMillis, Pressure source) {
        if (nowMillis < nextMillis) {
            return false;
        }
        nextMillis = nowMillis + GAP_MILLIS;
        pressure = source;
        startNanos = source.nanos();
        spentBytes = 0;
        return source.admitsHeavyWork();
    }

    /** The first page always has room. */
    boolean hasRoom() {
        return spentBytes == 0 || (spentBytes < mostBytes && pressure.nanos() - startNanos < Portion.NANOS);
    }

    void spend(long bytes) {
        spentBytes += Math.max(1, bytes);
    }

    void close() {
        pressure.didHeavyWork(Costs.nanos(pressure.nanos() - startNanos, spentBytes), Costs.nanos(0, spentBytes));
    }
}
