package dev.vatline.oracle;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The times in which a link sent without a pause, at its full rate, or a busy machine gathered a batch. Only then may a packet wait. */
public final class Bursts {
    private record Link(int from, int to) {}

    private final double bytesPerMilli;

    /** When each burst ends, by the millisecond of its start. */
    private final Map<Link, NavigableMap<Long, Double>> ends = new HashMap<>();

    /** By machine, when each batch must be sealed, by the millisecond in which it began. */
    private final Map<Integer, NavigableMap<Long, Long>> batches = new HashMap<>();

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

    /** Says that a machine may hold back what it sends from this time on, for so long. */
    public void gathered(int machine, long millis, long lengthMillis) {
        batches.computeIfAbsent(machine, _ -> new TreeMap<>()).merge(millis, millis + lengthMillis, Math::max);
    }

    /** The latest that something may leave which is ready at this time. */
    long departureMillis(int from, int to, long readyMillis) {
        NavigableMap<Long, Long> own = batches.get(from);
        Map.Entry<Long, Long> batch = own == null ? null : own.floorEntry(readyMillis);
        return endOfBurst(from, to, batch == null ? readyMillis : Math.max(readyMillis, batch.getValue()));
    }

    private long endOfBurst(int from, int to, long readyMillis) {
        NavigableMap<Long, Double> bursts = ends.get(new Link(from, to));
        Map.Entry<Long, Double> burst = bursts == null ? null : bursts.floorEntry(readyMillis);
        return burst == null
                ? readyMillis
                : Math.max(readyMillis, burst.getValue().longValue());
    }
}
