package dev.vatline.simulator.machine;

import java.util.PriorityQueue;

/** The one clock and queue of events of a simulation. Events at equal times run in the order that they were added. */
public final class Timeline {
    private record Event(long nanos, long serial, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(serial, other.serial);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long serial;

    public long nowNanos() {
        return nowNanos;
    }

    /** A time in the past means now. */
    public void at(long nanos, Runnable task) {
        events.add(new Event(Math.max(nanos, nowNanos), serial++, task));
    }

    public void after(long delayNanos, Runnable task) {
        at(nowNanos + Math.min(delayNanos, Long.MAX_VALUE - nowNanos), task);
    }

    /** When the next event is due, or Long.MAX_VALUE. */
    public long nextDueNanos() {
        Event next = events.peek();
        return next == null ? Long.MAX_VALUE : next.nanos;
    }

    /** Runs the next event, and returns false if there was none. */
    public boolean step() {
        Event next = events.poll();
        if (next == null) {
            return false;
        }
        nowNanos = next.nanos;
        next.task.run();
        return true;
    }

    /** Runs every event that is due by {@code nanos}, and moves the clock there. */
    public void runUntil(long nanos) {
        while (!events.isEmpty() && nextDueNanos() <= nanos) {
            step();
        }
        nowNanos = Math.max(nowNanos, nanos);
    }
}
