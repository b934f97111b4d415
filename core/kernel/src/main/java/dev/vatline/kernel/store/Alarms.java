package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** What must happen at a later time. Only the earliest deadlines are in memory. */
public final class Alarms {
    /** What an alarm is for. Stored by position, so new kinds go at the end. */
    public enum Kind {
        /** The id is a continuation that is due, or a paced object to look at. */
        NOTICE,
        /** The session may have expired. */
        SESSION,
        /** The connection in the detail needs another look. */
        CONNECTION,
        /** The id is a place that can go on draining. */
        PLACE,
        /** The vat has waited for a link or the disk, and joins the agenda again. */
        VAT,
        /** The detail is a client's cut that need no longer be remembered. */
        PARTING,
        /** The vat's {@linkplain TimerLines line} may have timers that are due. */
        LINE,
        /** The request to the host or the heavy frame, at the position in the detail, may pass the gate. */
        REQUEST,
        /** The id is a lot of passed promises, which may need spare watches. */
        WATCHES,
        /** The vat's next sender may have a turn. */
        SENDER
    }

    /** One alarm. No two alarms have the same id and deadline. */
    public record Alarm(Kind kind, long vat, long id, long detail) {
        public void write(Encoder out) {
            out.choice(kind).name(vat).name(id).number(detail);
        }

        public static Alarm read(Decoder in) {
            return new Alarm(in.choice(Kind.values()), in.name(), in.name(), in.number());
        }
    }

    /** Enough for about a second of a busy kernel's timers, so that most are never read back. */
    private static final int NEAR_ALARMS = 2048;

    private static final Key END = new Key(Long.MAX_VALUE, 0);

    public final Leaps leaps;

    private final Store store;
    private final Table<Alarm> alarms;

    /** Every alarm before {@link #horizon}. One that is cancelled stays until it is first. */
    private KeyHeap near = new KeyHeap();

    private boolean hasCancelled;

    /** One that was found to be set, and has not been removed since. */
    private Key stillSet = END;

    private Key horizon = new Key(0, 0);
    private long setCount;

    public Alarms(Store store) {
        this.store = store;
        leaps = new Leaps(store);
        alarms = store.table(Space.ALARMS, Alarm::write, Alarm::read);
    }

    public void set(long deadlineMillis, Alarm alarm) {
        alarms.add(deadlineMillis, alarm.id, alarm);
        setCount++;
        Key key = new Key(deadlineMillis, alarm.id);
        if (key.compareTo(horizon) < 0) {
            near.add(key);
        }
        if (near.size() > 2 * NEAR_ALARMS) {
            fill(Stream.generate(near::removeFirst).limit(NEAR_ALARMS + 1).toList());
        }
    }

    /** How many have been set since the last call. */
    public long takeSetCount() {
        long count = setCount;
        setCount = 0;
        return count;
    }

    /** Returns whether it was set. */
    public boolean cancel(long deadlineMillis, long id) {
        Key key = new Key(deadlineMillis, id);
        if (key.compareTo(horizon) < 0 && key.compareTo(near.first()) < 0) {
            return false;
        }
        noteCancelled(deadlineMillis);
        return alarms.remove(deadlineMillis, id) != null;
    }

    /** As {@link #cancel}, for one that was set and has not been cancelled. If it is not due yet, it need not be fetched. */
    public void withdraw(long deadlineMillis, long id) {
        if (deadlineMillis > store.timeMillis()) {
            noteCancelled(deadlineMillis);
            alarms.discard(deadlineMillis, id);
        } else {
            cancel(deadlineMillis, id);
        }
    }

    /** When the next alarm is due, since the epoch, or Long.MAX_VALUE. */
    public long dueMillis() {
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
    public Alarm takeFirst() {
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
