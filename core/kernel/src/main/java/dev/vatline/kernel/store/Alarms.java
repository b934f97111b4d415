package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Versions;

/**
 * What must happen at a later time. Alarms ring in the order of their deadlines, but for those of the <em>crowd</em>: the
 * {@linkplain TimerLines lines} whose timers were set for a time that already had very many. All others pass those. See journal/design/crowds.md.
 */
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
        /** One of the vat's {@linkplain TimerLines lines} may have timers that are due. */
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

    public final Leaps leaps;

    private final Store store;
    private final AlarmQueue usual;
    private final AlarmQueue crowd;
    private final Crowding crowding;
    private long setCount;

    public Alarms(Store store) {
        this.store = store;
        leaps = new Leaps(store);
        crowding = new Crowding(store.partBytes());
        usual = new AlarmQueue(store.table(Space.ALARMS, Alarm::write, Alarm::read));
        crowd = new AlarmQueue(store.table(Space.CROWDED_ALARMS, Alarm::write, Alarm::read));
    }

    public void set(long deadlineMillis, Alarm alarm) {
        usual.set(deadlineMillis, alarm);
        crowding.count(deadlineMillis, 1);
        setCount++;
    }

    /** How many have been set since the last call. */
    public long takeSetCount() {
        long count = setCount;
        setCount = 0;
        return count;
    }

    /** Returns whether it was set. */
    public boolean cancel(long deadlineMillis, long id) {
        boolean wasSet = usual.cancel(deadlineMillis, id);
        crowding.count(deadlineMillis, wasSet ? -1 : 0);
        return wasSet;
    }

    /** As {@link #cancel}, for one that was set and has not been cancelled. If it is not due yet, it need not be fetched. */
    public void withdraw(long deadlineMillis, long id) {
        if (deadlineMillis > store.timeMillis()) {
            usual.discard(deadlineMillis, id);
            crowding.count(deadlineMillis, -1);
        } else {
            cancel(deadlineMillis, id);
        }
    }

    /** When the next alarm outside the crowd is due, since the epoch, or Long.MAX_VALUE. */
    public long dueMillis() {
        return usual.dueMillis();
    }

    /** Removes the alarm that {@link #dueMillis} has just spoken of. */
    public Alarm takeFirst() {
        crowding.count(usual.dueMillis(), -1);
        return usual.takeFirst();
    }

    /** Whether a further timer for a time must join the crowd. */
    public boolean isCrowded(long deadlineMillis) {
        return crowding.isCrowded(deadlineMillis) && hasCrowd();
    }

    public boolean hasCrowd() {
        return store.version() >= Versions.V6;
    }

    void setInCrowd(long deadlineMillis, Alarm alarm) {
        crowd.set(deadlineMillis, alarm);
    }

    void cancelInCrowd(long deadlineMillis, long id) {
        crowd.cancel(deadlineMillis, id);
    }

    /** As {@link #dueMillis}, for the crowd. */
    public long crowdDueMillis() {
        return crowd.dueMillis();
    }

    /** Whether the crowd's first alarm may ring. It waits for the others up to its time, which may be earlier timers of its vat. */
    public boolean isCrowdDue() {
        return crowd.dueMillis() <= store.timeMillis() && crowd.dueMillis() < usual.dueMillis();
    }

    /** Removes the alarm that {@link #isCrowdDue} has just spoken of. */
    public Alarm takeFromCrowd() {
        return crowd.takeFirst();
    }
}
