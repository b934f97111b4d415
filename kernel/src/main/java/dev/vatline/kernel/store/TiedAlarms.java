package dev.vatline.kernel.store;

import dev.vatline.kernel.store.Alarms.Alarm;
import java.util.Objects;

/**
 * Puts timers for one instant into the order in which they were set. Their ids give that order only if one kernel made them
 * all. It holds those of one deadline at a time, which is in each one's detail.
 */
final class TiedAlarms {
    private static final Key END = new Key(Long.MAX_VALUE, 0);

    private final Table<Alarm> alarms;

    /** No key is before this. */
    private Key from = new Key(0, 0);

    private long deadlineMillis;

    TiedAlarms(Store store) {
        alarms = store.table(Space.TIED_ALARMS, Alarm::write, Alarm::read);
        if (!isEmpty()) {
            Key first = first();
            deadlineMillis = Objects.requireNonNull(alarms.peek(first.major(), first.minor()))
                    .detail();
        }
    }

    boolean isEmpty() {
        return alarms.size() == 0;
    }

    /** Long.MAX_VALUE if there are none. */
    long dueMillis() {
        return isEmpty() ? Long.MAX_VALUE : deadlineMillis;
    }

    void add(long dueMillis, long setMillis, Alarm alarm) {
        deadlineMillis = dueMillis;
        alarms.put(setMillis, alarm.id(), new Alarm(Alarms.Kind.TIED, alarm.vat(), alarm.id(), dueMillis));
        from = new Key(Math.min(from.major(), setMillis), 0);
    }

    Alarm takeFirst() {
        from = first();
        return Objects.requireNonNull(alarms.remove(from.major(), from.minor()));
    }

    private Key first() {
        return alarms.keys(from, END, 1).getFirst();
    }
}
