package dev.vatline.simulator.random;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** A courier whose turn has other effects each time that it runs, so that keeping any part of an earlier run shows. */
final class Stamper extends Durable<Void> implements Courier {
    static final ScopedValue<RandomGenerator> STAMPS = ScopedValue.newInstance();

    private static final int ROWS = 12;
    private static final int MOST_CHARACTERS = 3000;

    private final int self;
    private final List<Courier> couriers = new ArrayList<>();
    private final List<Long> sent = new ArrayList<>();
    private final List<Long> received = new ArrayList<>();
    private final List<Long> shown = new ArrayList<>();

    /** Its rows are written, patched and deleted, and fill small logs quickly. */
    private final Table<Integer, String> ballast = table();

    Stamper(int self) {
        this.self = self;
    }

    @Override
    public Promise<Void> meet(List<Courier> all) {
        couriers.addAll(all);
        sent.addAll(Collections.nCopies(all.size(), 0L));
        received.addAll(sent);
        return Promise.done();
    }

    @Override
    public Promise<Long> carry(int from, long stamp, List<Integer> route) {
        if (from != self) {
            book(received, from, stamp);
        }
        RandomGenerator dice = STAMPS.get();
        long own = dice.nextLong();
        if (dice.nextInt(4) == 0) {
            ballast.remove(dice.nextInt(ROWS));
        } else {
            ballast.put(dice.nextInt(ROWS), "x".repeat(dice.nextInt(1 + dice.nextInt(MOST_CHARACTERS))) + own);
        }
        if (route.isEmpty()) {
            shown.add(own);
            return Promise.of(own);
        }
        book(sent, route.getFirst(), own);
        return couriers.get(route.getFirst()).carry(self, own, route.subList(1, route.size()));
    }

    @Override
    public Promise<Books> books() {
        return Promise.of(new Books(sent, received, shown));
    }

    private static void book(List<Long> sums, int other, long stamp) {
        sums.set(other, 31 * sums.get(other) + stamp);
    }
}
