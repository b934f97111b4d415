package dev.vatline.kernel.store;

import dev.vatline.kernel.store.Alarms.Alarm;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** One table of alarms, by their deadlines. Only the earliest are in memory. */
final class AlarmQueue {
    /** Enough for about a second of a busy kernel's timers, so that most are never read back. */
    private static final int NEAR_ALARMS = 2048;

    private static final Key END = new Key(Long.MAX_VALUE, 0);

    private final Table<Alarm> alarms;

    /** Every alarm before {@link #horizon}. One that is cancelled stays until it is first. */
    private KeyHeap near = new KeyHeap();

    private boolean hasCancelled;

    /** One that was found to be set, and has not been removed since. */
    private Key stillSet = END;

    private Key horizon = new Key(0, 0);

    AlarmQueue(Table<Alarm> alarms) {
        this.alarms = alarms;
    }

    void set(long deadlineMillis, Alarm alarm) {
        alarms.add(deadlineMillis, alarm.id(), alarm);
        Key key = new Key(deadlineMillis, alarm.id());
        if (key.compareTo(horizon) < 0) {
            near.add(key);
        }
        if (near.size() > 2 * NEAR_ALARMS) {
            fill(Stream.generate(near::removeFirst).limit(NEAR_ALARMS + 1).toList());
        }
    }

    /** Returns whether it was set. */
    boolean cancel(long deadlineMillis, long id) {
        Key key = new Key(deadlineMillis, id);
        if (key.compareTo(horizon) < 0 && key.compareTo(near.first()) < 0) {
            return false;
        }
        noteCancelled(deadlineMillis);
        return alarms.remove(deadlineMillis, id) != null;
    }

    /** As {@link #cancel}, for one that is known to be set. It is not fetched. */
    void discard(long deadlineMillis, long id) {
        noteCancelled(deadlineMillis);
        alarms.discard(deadlineMillis, id);
    }

    /** When the next alarm is due, since the epoch, or Long.MAX_VALUE. */
    long dueMillis() {
        while (hasCancelled && near.size() > 0 && !near.first().equals(stillSet)) {
            Key first = near.first();
            if (alarms.peek(first.major(), first.minor()) == null) {
                var _ = near.removeFirst();
            } else {
                stillSet = first;
            }
        }
        if (near.size() == 0 && alarms.size() > 0) {
            fill(alarms.keys(horizon, END, NEAR_ALARMS + 1));
            hasCancelled = false;
        }
        return near.first().major();
    }

    /** Removes the alarm that {@link #dueMillis} has just spoken of. */
    Alarm takeFirst() {
        Key key = near.removeFirst();
        stillSet = END;
        return Objects.requireNonNull(alarms.remove(key.major(), key.minor()));
    }

    private void noteCancelled(long deadlineMillis) {
        hasCancelled |= deadlineMillis <= horizon.major();
        if (deadlineMillis == stillSet.major()) {
            stillSet = END;
        }
    }

    private void fill(List<Key> earliest) {
        near = new KeyHeap();
        earliest.stream().limit(NEAR_ALARMS).forEach(near::add);
        horizon = earliest.size() > NEAR_ALARMS ? earliest.getLast() : END;
    }
}
