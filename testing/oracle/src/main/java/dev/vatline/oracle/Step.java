package dev.vatline.oracle;

import java.util.List;

/**
 * One committed turn. A turn that ran and was lost in a crash is no part of a history.
 *
 * @param vat who took it. Recording each object as a vat of its own is sound, and checks a little less.
 * @param timeMillis the vat's own clock, which only deadlines and the time check read
 */
public record Step(String vat, long timeMillis, List<Event> events) {
    public Step(String vat, long timeMillis, Event... events) {
        this(vat, timeMillis, List.of(events));
    }

    /** Whether it is known to lie between two true times. That is never so for a client's step. */
    boolean isBetween(long fromMillis, long untilMillis) {
        return events.stream()
                .anyMatch(event -> event instanceof Event.Timed(long trueMillis, long _)
                        && trueMillis > fromMillis
                        && trueMillis < untilMillis);
    }
}
