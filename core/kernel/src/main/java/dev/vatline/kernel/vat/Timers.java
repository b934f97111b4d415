package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.kernel.link.Backpressure;
import dev.vatline.kernel.order.Homes;
import dev.vatline.kernel.order.Mail;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import dev.vatline.kernel.store.TimerLines;
import dev.vatline.wire.Act;
import java.util.Objects;

/**
 * Puts each continuation that has a deadline into its vat's inbox when that comes, in order.
 *
 * <p>Most are an alarm each. One waits in its vat's {@linkplain TimerLines own line} instead if that vat has very many, if its time is
 * {@linkplain Alarms#isCrowded crowded}, or if it
 * rings and may not be the vat's next to fire.
 *
 * <p>A due timer whose object is {@linkplain Backpressure slowed} stops on its way to the inbox, in a line of that object's. So do that
 * object's later ones, and the rest of the vat's go on.
 */
public final class Timers {
    /** What {@code lastMillis} is for a vat whose timers may all fire. */
    public static final long ALL = Act.Await.NEVER;

    /** And for one that does not run here yet. */
    public static final long NONE = -1;

    private static final long CLOSED_POLL_MILLIS = 1_000;

    private final Store store;
    private final Vats vats;
    private final Homes homes;
    private final Alarms alarms;
    private final TimerLines lines;
    private final Table<Continuation> continuations;
    private final Backpressure backpressure;

    /** A vat has about this many alarms at most: 512, and fewer in tests with small parts. */
    private final int mostAlarms;

    /** The vat that has set the last timers, when, and how many. Saved counts do not show those yet. */
    private long lastVat;

    private long lastSetMillis;
    private int setInARow;

    Timers(
            Store store,
            Vats vats,
            Homes homes,
            Alarms alarms,
            Table<Continuation> continuations,
            Backpressure backpressure) {
        this.backpressure = backpressure;
        this.store = store;
        this.vats = vats;
        this.homes = homes;
        this.alarms = alarms;
        this.continuations = continuations;
        lines = new TimerLines(store, alarms);
        mostAlarms = store.partBytes() / 256;
    }

    /** Acts on a continuation's own alarm. Its vat's timers may fire up to {@code lastMillis}. */
    public void ring(Alarms.Alarm alarm, long lastMillis) {
        long vat = alarm.vat();
        boolean isPlain = lastMillis == ALL && !lines.has(vat) && !homes.hasMoved(vat);
        Continuation timer = isPlain ? null : continuations.peek(vat, alarm.id());
        if (timer != null && (timer.deadlineMillis > lastMillis || mayFollowAnother(vat, alarm.id(), timer))) {
            lines.add(vat, vat, inLine(alarm.id(), timer));
        } else if (lastMillis != NONE) {
            fire(vat, alarm.id());
        }
    }

    /** Has an overdue timer wait in the crowd, in place of its own alarm. Returns false if the alarm must ring. */
    public boolean joinCrowd(Alarms.Alarm alarm) {
        boolean isTimer = alarm.kind() == Alarms.Kind.NOTICE && Names.kind(alarm.id()) != Names.Kind.OBJECT;
        Continuation timer = isTimer && alarms.hasCrowd() ? continuations.peek(alarm.vat(), alarm.id()) : null;
        if (timer != null) {
            lines.addOverdue(alarm.vat(), inLine(alarm.id(), timer));
        }
        return timer != null;
    }

    /** As {@link #ring}, for the alarm of a line. */
    public void ringLine(Alarms.Alarm alarm, long lastMillis) {
        long vat = alarm.vat();
        long owner = TimerLines.ownerOf(alarm);
        if (owner == vat) {
            lines.ring(alarm, lastMillis, _ -> true).forEach(timer -> fire(vat, timer.id()));
            return;
        }
        long delayMillis = lastMillis == NONE ? CLOSED_POLL_MILLIS : delayMillis(owner, lines.first(owner));
        if (delayMillis > 0) {
            lines.postpone(alarm, store.timeMillis() + delayMillis);
        } else {
            lines.ring(alarm, ALL, timer -> delayMillis(owner, timer) == 0)
                    .forEach(timer -> vats.post(vat, new Mail.Due(timer.id())));
        }
    }

    /** Follows a vat's arrival, or the end of its held turn. All its timers may fire again. */
    public void resume(long vat) {
        lines.resume(vat);
    }

    boolean hasElapsed(long sinceMillis, long lengthMillis) {
        return alarms.leaps.remainingMillis(sinceMillis, lengthMillis) <= 0;
    }

    void set(long vat, long id, Continuation timer) {
        if (timer.deadlineMillis == Act.Await.NEVER) {
            return;
        }
        setInARow = vat == lastVat && store.timeMillis() == lastSetMillis ? setInARow + 1 : 1;
        lastVat = vat;
        lastSetMillis = store.timeMillis();
        if (setInARow + store.savedSizes.continuations(vat) > mostAlarms || alarms.isCrowded(timer.deadlineMillis)) {
            lines.add(vat, vat, inLine(id, timer));
        } else {
            alarms.set(timer.deadlineMillis, new Alarms.Alarm(Alarms.Kind.NOTICE, vat, id, 0));
        }
    }

    void cancel(long vat, long id, Continuation timer) {
        if (timer.deadlineMillis == Act.Await.NEVER
                || lines.remove(vat, inLine(id, timer))
                || lines.remove(timer.object, inLine(id, timer))) {
            return;
        }
        if (Names.maker(vat) == store.kernel()) {
            alarms.withdraw(timer.deadlineMillis, id);
        } else {
            // It may have rung in an earlier kernel, whose time was ahead.
            alarms.cancel(timer.deadlineMillis, id);
        }
    }

    /** Alarms for one instant ring by their ids, and a moved vat's ids have no order. */
    private boolean mayFollowAnother(long vat, long id, Continuation timer) {
        return lines.mayReach(vat, inLine(id, timer))
                || (homes.hasMoved(vat) && timer.deadlineMillis == alarms.dueMillis());
    }

    private void fire(long vat, long id) {
        Continuation timer = continuations.peek(vat, id);
        if (timer != null && (lines.has(timer.object) || delayMillis(timer.object, inLine(id, timer)) > 0)) {
            lines.add(vat, timer.object, inLine(id, timer));
            return;
        }
        Vat owner = vats.edit(vat);
        if (timer == null || !(Names.isSystemVat(vat) || owner.isSession) || !prolong(vat, id, timer)) {
            vats.post(owner, new Mail.Due(id));
        }
    }

    private long delayMillis(long object, TimerLines.Timer timer) {
        return backpressure.timerDelayMillis(object, timer.setMillis());
    }

    /** Hosts and sessions time how long things last, such as keys. Returns whether leaps have cut this one short. */
    private boolean prolong(long vat, long id, Continuation timer) {
        long remainingMillis =
                alarms.leaps.remainingMillis(timer.sinceMillis, timer.deadlineMillis - timer.sinceMillis);
        if (remainingMillis > 0) {
            Continuation prolonged = Objects.requireNonNull(continuations.edit(vat, id));
            prolonged.sinceMillis = store.timeMillis();
            prolonged.deadlineMillis = store.timeMillis() + remainingMillis;
            set(vat, id, prolonged);
        }
        return remainingMillis > 0;
    }

    private static TimerLines.Timer inLine(long id, Continuation timer) {
        return new TimerLines.Timer(timer.deadlineMillis, timer.sinceMillis, id);
    }
}
