package dev.vatline.kernel.store;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * The timers that wait in a line of their vat's own, and not among all vats' {@link Alarms}. A line has one alarm there. That
 * lets a few timers fire and then goes behind all that are due, so lines take turns, and a long one keeps nobody waiting.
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

        private byte[] key(long vat) {
            ByteBuffer rest = ByteBuffer.allocate(3 * Long.BYTES);
            return Key.toBytes(
                    Space.LINED_TIMERS,
                    vat,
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

    public boolean has(long vat) {
        return lines.peek(vat, 0) != null;
    }

    /** Whether a vat's line may have a timer, or one that goes before it. */
    public boolean mayReach(long vat, Timer timer) {
        Line line = lines.peek(vat, 0);
        return line != null && !timer.isBefore(line.from);
    }

    public void add(long vat, Timer timer) {
        store.rowsToChange().insert(timer.key(vat), NO_VALUE);
        Line line = lines.editOrAdd(vat, 0, () -> new Line(timer));
        if (line.front.size() == line.length || (!line.front.isEmpty() && timer.isBefore(line.front.getLast()))) {
            line.front.add(-1 - Collections.binarySearch(line.front, timer, Timer.ORDER), timer);
            line.front
                    .subList(Math.min(line.front.size(), FRONT_TIMERS), line.front.size())
                    .clear();
        }
        line.length++;
        line.from = timer.isBefore(line.from) ? timer : line.from;
        setAlarm(vat, line, line.from.deadlineMillis, false);
    }

    /** Returns whether it was in the line. */
    public boolean remove(long vat, Timer timer) {
        boolean isLined = mayReach(vat, timer) && store.rows().get(timer.key(vat)) != null;
        if (isLined) {
            delete(vat, timer);
        }
        return isLined;
    }

    /**
     * Acts on a line's alarm, and returns the timers that fire. A line that then has none up to {@code lastMillis} stops
     * until it is {@linkplain #resume resumed}.
     */
    public List<Timer> ring(Alarms.Alarm alarm, long lastMillis) {
        long vat = alarm.vat();
        Line line = Objects.requireNonNull(lines.edit(vat, 0));

        // Any other alarm for this very instant may be an earlier timer of the same vat.
        long rungMillis = Math.min(line.alarmMillis, alarms.dueMillis() - 1);
        long untilMillis = Math.min(lastMillis, rungMillis);
        List<Timer> first = first(vat, line, untilMillis);
        List<Timer> due = first.stream()
                .limit(TIMERS_AT_ONCE)
                .filter(timer -> timer.deadlineMillis <= untilMillis)
                .toList();
        line.alarmMillis = NO_ALARM;
        due.forEach(timer -> delete(vat, timer));
        if (line.length > 0) {
            line.from = first.get(due.size());
            if (line.from.deadlineMillis <= lastMillis) {
                boolean isTied = line.from.deadlineMillis == alarms.dueMillis();
                boolean staysInCrowd = alarm.detail() == IN_CROWD && line.from.deadlineMillis <= store.timeMillis();
                setAlarm(vat, line, line.from.deadlineMillis + (isTied ? 1 : 0), staysInCrowd);
            }
        }
        return due;
    }

    /** Acts on a line's alarm by setting it again. */
    public void postpone(Alarms.Alarm alarm, long untilMillis) {
        Line line = Objects.requireNonNull(lines.edit(alarm.vat(), 0));
        line.alarmMillis = NO_ALARM;
        setAlarm(alarm.vat(), line, untilMillis, alarm.detail() == IN_CROWD);
    }

    public void resume(long vat) {
        Line line = lines.edit(vat, 0);
        if (line != null) {
            setAlarm(vat, line, line.from.deadlineMillis, false);
        }
    }

    /** A line's first timers: all that can fire at once up to a time, and the one after. */
    private List<Timer> first(long vat, Line line, long untilMillis) {
        List<Timer> front = line.front;
        boolean isEnough = front.size() == line.length
                || front.size() > TIMERS_AT_ONCE
                || (!front.isEmpty() && front.getLast().deadlineMillis > untilMillis);
        if (!isEnough) {
            front.clear();
            front.addAll(search(vat, line));
        }
        return List.copyOf(front);
    }

    private List<Timer> search(long vat, Line line) {
        // A search costs several times as much, and most lines of a crowd have one timer.
        if (line.length == 1 && store.rows().get(line.from.key(vat)) != null) {
            return List.of(line.from);
        }
        byte[] end = Key.toBytes(Space.LINED_TIMERS, vat + 1, 0);
        return store.rows().keys(line.from.key(vat), end, (int) Math.min(line.length, FRONT_TIMERS)).stream()
                .map(Timer::of)
                .toList();
    }

    private void delete(long vat, Timer timer) {
        store.rowsToChange().delete(timer.key(vat));
        Line line = Objects.requireNonNull(lines.edit(vat, 0));
        line.front.remove(timer);
        if (--line.length == 0) {
            cancelAlarm(vat, line);
            lines.remove(vat, 0);
        }
    }

    private void setAlarm(long vat, Line line, long deadlineMillis, boolean staysInCrowd) {
        long dueMillis = Math.max(deadlineMillis, store.timeMillis());
        if (line.alarmMillis == NO_ALARM || dueMillis < line.alarmMillis) {
            cancelAlarm(vat, line);
            line.alarmMillis = dueMillis;
            if (staysInCrowd || alarms.isCrowded(deadlineMillis)) {
                alarms.setInCrowd(dueMillis, new Alarms.Alarm(Alarms.Kind.LINE, vat, alarmId(vat), IN_CROWD));
            } else {
                alarms.set(dueMillis, new Alarms.Alarm(Alarms.Kind.LINE, vat, alarmId(vat), 0));
            }
        }
    }

    private void cancelAlarm(long vat, Line line) {
        if (line.alarmMillis != NO_ALARM && !alarms.cancel(line.alarmMillis, alarmId(vat))) {
            alarms.cancelInCrowd(line.alarmMillis, alarmId(vat));
        }
    }

    /** It sorts after the ids of timers. It looks like a resolver's name, which no other alarm's does. */
    private static long alarmId(long vat) {
        return Long.MAX_VALUE - vat;
    }
}
