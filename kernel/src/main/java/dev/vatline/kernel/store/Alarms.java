package dev.vatline.kernel.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What must happen at a later time. Only the earliest deadline is in memory. */
public final class Alarms {
    /** What an alarm is for. Stored by position, so new kinds go at the end. */
    public enum Kind {
        /** The id becomes one of the vat's notices. */
        NOTICE,
        /** The session may have expired. */
        SESSION,
        /** The connection in the detail needs another look. */
        CONNECTION,
        /** The id is a place that can go on draining. */
        PLACE
    }

    /** One alarm. No two alarms have the same id and deadline. */
    public record Alarm(Kind kind, long vat, long id, long detail) {}

    private static final Key END = new Key(Long.MAX_VALUE, 0);

    private final Store store;
    private final Table<Alarm> alarms;

    /** No alarm is earlier. */
    private long earliestMillis;

    public Alarms(Store store) {
        this.store = store;
        alarms = store.table(
                Space.ALARMS,
                (alarm, out) ->
                        out.choice(alarm.kind).name(alarm.vat).name(alarm.id).number(alarm.detail),
                in -> new Alarm(in.choice(Kind.values()), in.name(), in.name(), in.number()));
    }

    public void set(long deadlineMillis, Alarm alarm) {
        alarms.add(deadlineMillis, alarm.id, alarm);
        earliestMillis = Math.min(earliestMillis, deadlineMillis);
    }

    public void cancel(long deadlineMillis, long id) {
        alarms.remove(deadlineMillis, id);
    }

    /** When to call {@link #takeDue} next, since the epoch, or Long.MAX_VALUE. */
    public long dueMillis() {
        return alarms.size() == 0 ? Long.MAX_VALUE : earliestMillis;
    }

    /** Removes up to {@code limit} alarms whose time has come, earliest first. */
    public List<Alarm> takeDue(int limit) {
        if (dueMillis() > store.timeMillis()) {
            return List.of();
        }
        List<Alarm> due = new ArrayList<>();
        for (Key key : alarms.keys(new Key(earliestMillis, 0), END, limit + 1)) {
            earliestMillis = key.major();
            if (earliestMillis > store.timeMillis() || due.size() == limit) {
                return due;
            }
            due.add(Objects.requireNonNull(alarms.remove(key.major(), key.minor())));
        }
        earliestMillis = Long.MAX_VALUE;
        return due;
    }
}
