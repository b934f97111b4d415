package dev.vatline.oracle;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The times in which a link sent without a pause, at its full rate. Only then may something have to wait for it. */
public final class Bursts {
    private record Link(int from, int to) {}

    private final double bytesPerMilli;

    /** When each burst ends, by the millisecond of its start. */
    private final Map<Link, NavigableMap<Long, Double>> ends = new HashMap<>();

    public Bursts(double bytesPerMilli) {
        this.bytesPerMilli = bytesPerMilli;
    }

    /** Packets must be given in the order of their times. */
    public void sent(int from, int to, long millis, long bytes) {
        NavigableMap<Long, Double> bursts = ends.computeIfAbsent(new Link(from, to), _ -> new TreeMap<>());
        if (bursts.isEmpty() || bursts.lastEntry().getValue() < millis) {
            bursts.put(millis, (double) millis);
        }
        bursts.merge(bursts.lastKey(), bytes / bytesPerMilli, Double::sum);
    }

    /** The latest that something may leave which is ready at this time. */
    long departureMillis(int from, int to, long readyMillis) {
        NavigableMap<Long, Double> bursts = ends.get(new Link(from, to));
        Map.Entry<Long, Double> burst = bursts == null ? null : bursts.floorEntry(readyMillis);
        return burst == null
                ? readyMillis
                : Math.max(readyMillis, burst.getValue().longValue());
    }
}
