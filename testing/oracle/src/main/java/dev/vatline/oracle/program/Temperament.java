package dev.vatline.oracle.program;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How all the programs of one run behave. Runs differ widely on purpose: a bug that needs two habits to meet shows
 * sooner when the others are out of the way.
 *
 * @param ticks how often each vat acts of its own accord
 * @param paceMillis the usual time between its ticks
 * @param heatPercent how often it picks the one promise that every vat favours
 * @param forgetPercent how readily it lets references go
 */
@SuppressWarnings("EnumOrdinal") // Nothing written here outlives one run.
public record Temperament(long seed, int ticks, int paceMillis, int heatPercent, int forgetPercent, Set<Habit> habits) {
    /** What programs do besides calling, passing references and answering. */
    public enum Habit {
        CHAINS,
        ONE_WAY_CALLS,
        TAIL_CALLS,
        NEW_OBJECTS,
        NEW_PROMISES,
        PASSED_RESOLVERS,
        RACING_RESOLVERS,
        REFERENCES_IN_DATA,
        ROWS,
        WAITS,
        JOINS_AND_TIMERS,
        FAILURES,
        PAYMENTS,
        BACKPRESSURE,
        /** Every vat keeps giving the favourite promise to objects that call it once and keep nothing. */
        ERRANDS
    }

    public static Temperament of(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Set<Habit> habits = EnumSet.noneOf(Habit.class);
        int habitPercent = random.nextBoolean() ? 90 : 50;
        for (Habit habit : Habit.values()) {
            if (random.nextInt(100) < habitPercent || (habit == Habit.NEW_PROMISES && random.nextInt(4) > 0)) {
                habits.add(habit);
            }
        }
        return new Temperament(
                seed,
                random.nextInt(3, 12),
                new int[] {5, 30, 100}[random.nextInt(3)],
                new int[] {0, 60, 90}[random.nextInt(3)],
                new int[] {5, 30, 60}[random.nextInt(3)],
                habits);
    }

    public Temperament without(Habit habit) {
        Set<Habit> fewer = EnumSet.noneOf(Habit.class);
        fewer.addAll(habits);
        fewer.remove(habit);
        return new Temperament(seed, ticks, paceMillis, heatPercent, forgetPercent, fewer);
    }

    /** Those with fewer ticks, or one habit less. */
    public List<Temperament> milder() {
        return Stream.concat(
                        IntStream.range(1, ticks).mapToObj(fewer -> withPace(fewer, paceMillis)),
                        habits.stream().map(this::without))
                .toList();
    }

    public Temperament withPace(int newTicks, int newPaceMillis) {
        return new Temperament(seed, newTicks, newPaceMillis, heatPercent, forgetPercent, habits);
    }

    /** About how long the programs go on acting of their own accord. */
    public long spanMillis() {
        return (long) ticks * paceMillis;
    }

    void write(Words.Writer out) {
        out.number(seed).number(ticks).number(paceMillis).number(heatPercent).number(forgetPercent);
        out.number(habits.stream().mapToLong(habit -> 1L << habit.ordinal()).sum());
    }

    static Temperament read(Words.Reader in) {
        return new Temperament(in.number(), in.count(), in.count(), in.count(), in.count(), habitsIn(in.number()));
    }

    private static Set<Habit> habitsIn(long mask) {
        Set<Habit> habits = EnumSet.allOf(Habit.class);
        habits.removeIf(habit -> (mask >> habit.ordinal() & 1) == 0);
        return habits;
    }
}
