package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The timers that wait in a line of their vat's own, and not among all vats' {@link Alarms}. A line has one alarm there. That
 * lets a few timers fire and then goes behind all that are due, so lines take turns, and a long one keeps nobody waiting.
 *
 * <p>A line's <em>owner</em> is that vat, or from cluster version 7 one of its objects.
 */
public final class TimerLines {
    private static final int TIMERS_AT_ONCE = 8;
    private static final int FRONT_TIMERS = 2 * TIMERS_AT_ONCE;
    private static final long NO_ALARM = Long.MAX_VALUE;

    /** The detail of an alarm in the crowd. */
    private static final long IN_CROWD = 1;

    private static final byte[] NO_VALUE = {0};

    /** A timer's place in its line. Ids give the order in which timers were set only if one kernel made them all. */
    public record Timer(long deadlineMillis, long setMillis, long id) {
        private static final Comparator<Timer> ORDER = Comparator.comparingLong(Timer::deadlineMillis)
                .thenComparingLong(Timer::setMillis)
                .thenComparingLong(Timer::id);

        private boolean isBefore(Timer other) {
            return ORDER.compare(this, other) < 0;
        }

        private byte[] key(long owner) {
            ByteBuffer rest = ByteBuffer.allocate(3 * Long.BYTES);
            return Key.toBytes(
                    Space.LINED_TIMERS,
                    owner,
                    rest.putLong(deadlineMillis).putLong(setMillis).putLong(id).array());
        }

        private static Timer of(byte[] key) {
            ByteBuffer rest = ByteBuffer.wrap(key).position(1 + Long.BYTES);
            return new Timer(rest.getLong(), rest.getLong(), rest.getLong());
        }
    }

    private static final class Line {
        /** None of its timers is before this. */
        Timer from;

        long length;
        long alarmMillis = NO_ALARM;

        /** Some of its first timers, in order, since a search of the rows costs more than a turn. This is not stored. */
        final List<Timer> front = new ArrayList<>(0);

        Line(Timer from) {
            this.from = from;
        }

        void write(Encoder out) {
            out.number(from.deadlineMillis).number(from.setMillis).name(from.id);
            out.number(length).number(alarmMillis);
        }

        static Line read(Decoder in) {
            Line line = new Line(new Timer(in.number(), in.number(), in.name()));
            line.length = in.number();
            line.alarmMillis = in.number();
            return line;
        }
    }

    private final Store store;
    private final Alarms alarms;
    private final Table<Line> lines;

    public TimerLines(Store store, Alarms alarms) {
        this.store = store;
        this.alarms = alarms;
        lines = store.table(Space.TIMER_LINES, Line::write, Line::read);
    }

    public boolean has(long owner) {
        return lines.peek(owner, 0) != null;
    }

    /** Whether a line may have a timer, or one that goes before it. */
    public boolean mayReach(long owner, Timer timer) {
        Line line = lines.peek(owner, 0);
        return line != null && !timer.isBefore(line.from);
    }

    public void add(long vat, long owner, Timer timer) {
        Line line = insert(owner, timer);
        setAlarm(vat, owner, line, line.from.deadlineMillis, false);
    }

    /** Adds a timer to its vat's line, which keeps the place of that timer's deadline in the crowd. */
    public void addOverdue(long vat, Timer timer) {
        Line line = insert(vat, timer);
        setAlarmAt(vat, vat, line, timer.deadlineMillis, true);
    }

    private Line insert(long owner, Timer timer) {
        store.rowsToChange().insert(timer.key(owner), NO_VALUE);
        Line line = lines.editOrAdd(owner, 0, () -> new Line(timer));
        if (line.front.size() == line.length || (!line.front.isEmpty() && timer.isBefore(line.front.getLast()))) {
            line.front.add(-1 - Collections.binarySearch(line.front, timer, Timer.ORDER), timer);
            line.front
                    .subList(Math.min(line.front.size(), FRONT_TIMERS), line.front.size())
                    .clear();
        }
        line.length++;
        line.from = timer.isBefore(line.from) ? timer : line.from;
        return line;
    }

    /** Returns whether it was in the line. */
    public boolean remove(long owner, Timer timer) {
        boolean isLined = mayReach(owner, timer) && store.rows().get(timer.key(owner)) != null;
        if (isLined) {
            delete(owner, timer);
        }
        return isLined;
    }

    /**
     * Acts on a line's alarm, and returns the timers that fire, up to the first that may not. A line that then has none up to {@code lastMillis} stops
     * until it is {@linkplain #resume resumed}.
     */
    public List<Timer> ring(Alarms.Alarm alarm, long lastMillis, Predicate<Timer> mayFire) {
        long owner = ownerOf(alarm);
        Line line = Objects.requireNonNull(lines.edit(owner, 0));

        // Any other alarm for this very instant may be an earlier timer of the same vat.
        long rungMillis = Math.min(line.alarmMillis, alarms.dueMillis() - 1);
        long untilMillis = Math.min(lastMillis, rungMillis);
        List<Timer> first = first(owner, line, untilMillis);
        List<Timer> due = first.stream()
                .limit(TIMERS_AT_ONCE)
                .takeWhile(timer -> timer.deadlineMillis <= untilMillis && mayFire.test(timer))
                .toList();
        line.alarmMillis = NO_ALARM;
        due.forEach(timer -> delete(owner, timer));
        if (line.length > 0) {
            line.from = first.get(due.size());
            if (line.from.deadlineMillis <= lastMillis) {
                boolean isTied = line.from.deadlineMillis == alarms.dueMillis();
                boolean staysInCrowd = alarm.detail() == IN_CROWD && line.from.deadlineMillis <= store.timeMillis();
                setAlarm(alarm.vat(), owner, line, line.from.deadlineMillis + (isTied ? 1 : 0), staysInCrowd);
            }
        }
        return due;
    }

    /** Acts on a line's alarm by setting it again. */
    public void postpone(Alarms.Alarm alarm, long untilMillis) {
        Line line = Objects.requireNonNull(lines.edit(ownerOf(alarm), 0));
        line.alarmMillis = NO_ALARM;
        setAlarm(alarm.vat(), ownerOf(alarm), line, untilMillis, alarm.detail() == IN_CROWD);
    }

    public void resume(long vat) {
        Line line = lines.edit(vat, 0);
        if (line != null) {
            setAlarm(vat, vat, line, line.from.deadlineMillis, false);
        }
    }

    /** The line must exist. */
    public Timer first(long owner) {
        return first(owner, Objects.requireNonNull(lines.peek(owner, 0)), Long.MIN_VALUE)
                .getFirst();
    }

    public static long ownerOf(Alarms.Alarm ofLine) {
        return Long.MAX_VALUE - ofLine.id();
    }

    /** A line's first timers: all that can fire at once up to a time, and the one after. */
    private List<Timer> first(long owner, Line line, long untilMillis) {
        List<Timer> front = line.front;
        boolean isEnough = front.size() == line.length
                || front.size() > TIMERS_AT_ONCE
                || (!front.isEmpty() && front.getLast().deadlineMillis > untilMillis);
        if (!isEnough) {
            front.clear();
            front.addAll(search(owner, line));
        }
        return List.copyOf(front);
    }

    private List<Timer> search(long owner, Line line) {
        // A search costs several times as much, and most lines of a crowd have one timer.
        if (line.length == 1 && store.rows().get(line.from.key(owner)) != null) {
            return List.of(line.from);
        }
        byte[] end = Key.toBytes(Space.LINED_TIMERS, owner + 1, 0);
        return store.rows().keys(line.from.key(owner), end, (int) Math.min(line.length, FRONT_TIMERS)).stream()
                .map(Timer::of)
                .toList();
    }

    private void delete(long owner, Timer timer) {
        store.rowsToChange().delete(timer.key(owner));
        Line line = Objects.requireNonNull(lines.edit(owner, 0));
        line.front.remove(timer);
        if (--line.length == 0) {
            cancelAlarm(owner, line);
            lines.remove(owner, 0);
        }
    }

    private void setAlarm(long vat, long owner, Line line, long deadlineMillis, boolean staysInCrowd) {
        long dueMillis = Math.max(deadlineMillis, store.timeMillis());
        setAlarmAt(vat, owner, line, dueMillis, staysInCrowd || alarms.isCrowded(deadlineMillis));
    }

    private void setAlarmAt(long vat, long owner, Line line, long dueMillis, boolean isInCrowd) {
        if (line.alarmMillis == NO_ALARM || dueMillis < line.alarmMillis) {
            cancelAlarm(owner, line);
            line.alarmMillis = dueMillis;
            if (isInCrowd) {
                alarms.setInCrowd(dueMillis, new Alarms.Alarm(Alarms.Kind.LINE, vat, alarmId(owner), IN_CROWD));
            } else {
                alarms.set(dueMillis, new Alarms.Alarm(Alarms.Kind.LINE, vat, alarmId(owner), 0));
            }
        }
    }

    private void cancelAlarm(long owner, Line line) {
        if (line.alarmMillis != NO_ALARM && !alarms.cancel(line.alarmMillis, alarmId(owner))) {
            alarms.cancelInCrowd(line.alarmMillis, alarmId(owner));
        }
    }

    /** It sorts after the ids of timers. It looks like a resolver's name or a promise's, far past any that is made. */
    private static long alarmId(long owner) {
        return Long.MAX_VALUE - owner;
    }
}
