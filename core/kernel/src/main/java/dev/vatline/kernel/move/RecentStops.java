package dev.vatline.kernel.move;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The vats that this leader has lately stopped for a move. A list that was read meanwhile may lack them. */
final class RecentStops {
    private static final int MOST = 4096;
    private static final long RECENT_MILLIS = 5_000;

    private record Stop(long vat, long timeMillis) {}

    private final Store store;
    private final Deque<Stop> stops = new ArrayDeque<>();

    /** Stops up to this time may be missing. */
    private long forgottenMillis;

    RecentStops(Store store) {
        this.store = store;
        forgottenMillis = store.timeMillis();
    }

    void add(long vat) {
        stops.add(new Stop(vat, store.timeMillis()));
        if (stops.size() > MOST) {
            forgottenMillis = stops.remove().timeMillis;
        }
    }

    boolean hasRecent() {
        return !stops.isEmpty() && store.timeMillis() - stops.getLast().timeMillis < RECENT_MILLIS;
    }

    List<Fact> since(long timeMillis) {
        List<Fact> facts = new ArrayList<>();
        if (forgottenMillis >= timeMillis) {
            facts.add(new Fact.Stopped(Names.systemVat(store.kernel())));
        }
        stops.stream()
                .filter(stop -> stop.timeMillis >= timeMillis)
                .forEach(stop -> facts.add(new Fact.Stopped(stop.vat)));
        return facts;
    }
}
