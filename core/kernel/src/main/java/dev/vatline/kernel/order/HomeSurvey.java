package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The part of a {@link Survey} that tells the {@linkplain Homes#recorderOf stand-in} where the vats of lost birth kernels are. */
final class HomeSurvey {
    private final Set<Integer> abandoned;
    private final Map<Integer, Integer> aliases = new HashMap<>();

    /** Of each surviving vat that has moved. */
    private final Map<Long, Integer> homes = new TreeMap<>();

    /** By kernel and vat: where the one sends the other's frames. */
    private final Map<Key, Integer> pointers = new TreeMap<>();

    private int standIn = Integer.MAX_VALUE;

    HomeSurvey(Set<Integer> abandoned) {
        this.abandoned = abandoned;
    }

    void read(int kernel, Rows rows) {
        standIn = Math.min(standIn, kernel);
        Space.ALIASES.forEach(rows, (key, in) -> aliases.put((int) key.major(), in.count()));
        Space.WHEREABOUTS.forEach(rows, (key, in) -> {
            int next = meaningOf(Homes.Whereabouts.read(in).kernel);
            if (next == kernel) {
                homes.put(key.major(), kernel);
            } else {
                pointers.put(new Key(kernel, key.major()), next);
            }
        });
    }

    boolean hasMovedToSurvivor(long vat) {
        return homes.containsKey(vat);
    }

    boolean hasLostBirthKernel(long vat) {
        return abandoned.contains(meaningOf(Names.maker(vat)));
    }

    /** Any other kernel's pointer goes once it is out of date, since it could lead round in a ring, or to a lost kernel. */
    void finish(BiConsumer<Integer, Repair> found) {
        homes.forEach((vat, home) -> {
            if (home != standIn && hasLostBirthKernel(vat)) {
                pointers.putIfAbsent(new Key(standIn, vat), Names.maker(vat));
            }
        });
        pointers.forEach((row, next) -> {
            int kernel = (int) row.major();
            long vat = row.minor();
            int nowhere = Names.maker(vat);
            int home = homes.getOrDefault(vat, nowhere);
            boolean isRight = next == home || (home == nowhere && abandoned.contains(next));
            if (!isRight && hasLostBirthKernel(vat)) {
                found.accept(kernel, new Repair.Repoint(vat, next, kernel == standIn ? home : nowhere));
            }
        });
    }

    private int meaningOf(int kernel) {
        Integer heir = aliases.get(kernel);
        return heir == null ? kernel : meaningOf(heir);
    }
}
