package dev.vatline.kernel.move;

import dev.vatline.kernel.Pressure;
import dev.vatline.kernel.flow.Costs;

/** Lets moves handle one page at a time, as heavy work. So they slow down before a log that is behind stops the vats. */
final class PageTimer {
    private static final long GAP_MILLIS = 2;

    private final long pageBytes;
    private long nextMillis = Long.MIN_VALUE;

    PageTimer(long pageBytes) {
        this.pageBytes = pageBytes;
    }

    long dueMillis(long nowMillis) {
        return Math.max(nextMillis, nowMillis);
    }

    /** Returns whether a page may be handled now. */
    boolean take(long nowMillis, Pressure pressure) {
        if (nowMillis < nextMillis) {
            return false;
        }
        nextMillis = nowMillis + GAP_MILLIS;
        boolean isAdmitted = pressure.admitsHeavyWork();
        if (isAdmitted) {
            long costNanos = Costs.nanos(0, pageBytes);
            pressure.didHeavyWork(costNanos, costNanos);
        }
        return isAdmitted;
    }
}
