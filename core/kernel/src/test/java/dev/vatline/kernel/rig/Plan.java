package dev.vatline.kernel.rig;

import dev.vatline.oracle.program.Temperament;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Everything that decides one random run. */
public record Plan(long seed, int kernels, int vats, int clients, Set<Weather> weather, Temperament temperament) {
    public static Plan of(long seed) {
        SplittableRandom dice = new SplittableRandom(~seed);
        int kernels = dice.nextInt(12) == 0 ? 1 : dice.nextInt(2, 7);
        Set<Weather> weather = EnumSet.complementOf(
                EnumSet.of(Weather.BUGS, Weather.MOVES, Weather.SCARCE_HEAP, Weather.SLOW_DISK, Weather.HERDS));
        weather.removeIf(
                kind -> dice.nextInt(100) >= (kind == Weather.UNEVEN_LINKS ? 85 : kind == Weather.CUTS ? 15 : 40));
        int clients = weather.contains(Weather.CUTS) ? 0 : dice.nextInt(3);
        return new Plan(seed, kernels, Math.max(2, kernels + dice.nextInt(3)), clients, weather, Temperament.of(seed));
    }

    /** With fixed delays and no faults, the oracle also checks when each call arrives. */
    public Plan inFineWeather() {
        return in(EnumSet.noneOf(Weather.class)).with(temperament.without(Temperament.Habit.FAILURES));
    }

    public Plan withBugs() {
        return also(Weather.BUGS);
    }

    /** One in three has parked turns too. */
    public Plan withMoves() {
        return (seed % 3 == 0 ? withBugs() : this).also(Weather.MOVES);
    }

    /** One in four has moves too. */
    public Plan withScarceHeap() {
        return (seed % 4 == 0 ? withMoves() : this).also(Weather.SCARCE_HEAP);
    }

    /** Some have moves, parked turns or scarce memory too. */
    public Plan withSlowDisk() {
        return (seed % 5 == 0 ? withScarceHeap() : seed % 5 == 1 ? withMoves() : seed % 5 == 2 ? withBugs() : this)
                .also(Weather.SLOW_DISK);
    }

    /** It has three kernels at most, and twice the vats unless making so many would get the director cut. */
    public Plan withHerds() {
        int many = weather.contains(Weather.CUTS) ? vats : 2 * vats;
        return new Plan(seed, Math.clamp(kernels, 2, 3), many, clients, weather, temperament)
                .withMoves()
                .also(Weather.HERDS);
    }

    private Plan also(Weather kind) {
        Set<Weather> worse = EnumSet.of(kind);
        worse.addAll(weather);
        return in(worse);
    }

    boolean isTimed() {
        return weather.isEmpty() && !temperament.habits().contains(Temperament.Habit.FAILURES);
    }

    public Plan in(Set<Weather> newWeather) {
        return new Plan(seed, kernels, vats, clients, newWeather, temperament);
    }

    public Plan with(Temperament newTemperament) {
        return new Plan(seed, kernels, vats, clients, weather, newTemperament);
    }

    List<Plan> smaller() {
        List<Plan> plans = new ArrayList<>();
        for (int fewer = 2; fewer < vats; fewer++) {
            plans.add(new Plan(seed, Math.min(kernels, fewer), fewer, clients, weather, temperament));
        }
        for (int fewer = 1; fewer < kernels; fewer++) {
            plans.add(new Plan(seed, fewer, vats, clients, weather, temperament));
        }
        for (int fewer = 0; fewer < clients; fewer++) {
            plans.add(new Plan(seed, kernels, vats, fewer, weather, temperament));
        }
        temperament.milder().forEach(milder -> plans.add(with(milder)));
        for (Weather kind : weather) {
            Set<Weather> better = EnumSet.copyOf(weather);
            better.remove(kind);
            plans.add(in(better));
        }
        return plans;
    }
}
