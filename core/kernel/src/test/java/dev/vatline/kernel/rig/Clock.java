package dev.vatline.kernel.rig;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time, and what is due in it. */
public final class Clock {
    private static final int MOST_EVENTS = 200_000;
    private static final long REST_MILLIS = 600_000;

    private record Due(long millis, long order, Runnable action) {}

    private final PriorityQueue<Due> queue =
            new PriorityQueue<>(Comparator.comparingLong(Due::millis).thenComparingLong(Due::order));
    private long steadyMillis;
    private long wallMillis = 1000;
    private boolean wallStopped;
    private long scheduled;

    public long steadyMillis() {
        return steadyMillis;
    }

    public long wallMillis() {
        return wallMillis;
    }

    /** While the wall clock stands still no timer fires, but links go on acknowledging and resending. */
    void stopWall(boolean stopped) {
        wallStopped = stopped;
    }

    public void after(long millis, Runnable action) {
        if (++scheduled > MOST_EVENTS) {
            throw new AssertionError("the run never comes to rest");
        }
        queue.add(new Due(steadyMillis + millis, scheduled, action));
    }

    public void runUntil(String what, BooleanSupplier done) {
        while (!done.getAsBoolean()) {
            if (isAtRest()) {
                throw new AssertionError("everything came to rest before " + what);
            }
            runOne();
        }
    }

    public void runFor(long millis) {
        long end = steadyMillis + millis;
        after(millis, () -> {});
        while (!queue.isEmpty() && queue.element().millis <= end) {
            runOne();
        }
    }

    /** Runs until nothing is due for a long time. A session that is connected is still looked at now and then. */
    public void runToRest() {
        runUntil("rest", this::isAtRest);
    }

    private boolean isAtRest() {
        return queue.isEmpty() || queue.element().millis > steadyMillis + REST_MILLIS;
    }

    private void runOne() {
        Due due = queue.remove();
        wallMillis += wallStopped ? 0 : due.millis - steadyMillis;
        steadyMillis = due.millis;
        due.action.run();
    }
}
