package dev.vatline.kernel.vat;

import dev.vatline.base.Names;
import dev.vatline.kernel.BusyShare;
import dev.vatline.kernel.VatLoad;
import dev.vatline.kernel.Workload;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.store.Store;
import dev.vatline.kernel.store.Table;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts each vat's calls and time, over the present period and the one before. A vat that did nothing in either takes no
 * memory. Nothing here is stored, and nothing that the kernel does depends on it.
 */
public final class VatMeters {
    private static final long PERIOD_MILLIS = 5_000;

    /** Vats past this many in one period are not measured in it. A busy vat is among the first. */
    private static final int MOST_VATS = 50_000;

    /** A report counts the calls of this many stalled objects at most, and of as many paced ones. */
    private static final int MOST_HELD_OBJECTS = 1_000;

    private static final Meter IDLE = new Meter(0, 0);

    /** One vat's counts in one period. */
    private record Meter(long calls, long nanos) {}

    private final Store store;
    private final Vats vats;
    private final RunQueue agenda;
    private Map<Long, RunQueue.Lane> present = new HashMap<>();
    private Map<Long, Meter> earlier = Map.of();
    private boolean hasStarted;
    private long earlierSinceMillis;
    private long presentSinceMillis;
    private long nowMillis;
    private int period;

    /** That of the vat which is having a slice. */
    private RunQueue.@Nullable Lane running;

    private long totalNanos;
    private long totalSteps;

    public VatMeters(Store store, Vats vats, RunQueue agenda) {
        this.store = store;
        this.agenda = agenda;
        this.vats = vats;
    }

    public void setTime(long steadyMillis) {
        nowMillis = steadyMillis;
        if (!hasStarted || nowMillis - presentSinceMillis >= PERIOD_MILLIS) {
            boolean isRecent = hasStarted && nowMillis - presentSinceMillis < 2 * PERIOD_MILLIS;
            earlier = isRecent
                    ? present.keySet().stream().collect(Collectors.toMap(vat -> vat, this::presentOf))
                    : Map.of();
            earlierSinceMillis = isRecent ? presentSinceMillis : nowMillis - (hasStarted ? PERIOD_MILLIS : 0);
            present = new HashMap<>();
            period++;
            presentSinceMillis = nowMillis;
            hasStarted = true;
        }
    }

    /** Comes before a vat's slice. */
    public void start(Vat vat) {
        RunQueue.Lane lane = agenda.serving();
        if (lane.period != period) {
            // The vat may have had another lane in this period.
            Meter before = presentOf(vat.id);
            lane.period = period;
            lane.calls = before.calls;
            lane.nanos = before.nanos;
            if (present.size() < MOST_VATS || present.containsKey(vat.id)) {
                present.put(vat.id, lane);
            }
        }
        running = lane;
    }

    /** Follows each task, and charges its vat if it was a slice. */
    public void charge(int steps, long nanos) {
        if (running != null) {
            running.nanos += nanos;
            running = null;
            totalNanos += nanos;
            totalSteps += steps;
        }
    }

    /** Ends a period, in which the kernel worked for {@code workNanos} in all. */
    public BusyShare takeShare(long workNanos, double periodNanos) {
        BusyShare share =
                new BusyShare(workNanos / periodNanos, totalNanos / periodNanos, 1e9 * totalSteps / periodNanos);
        totalNanos = 0;
        totalSteps = 0;
        return share;
    }

    /** The vats and sessions that are highest in an order. */
    public List<VatLoad> busiest(int limit, Comparator<VatLoad> order) {
        return Stream.concat(present.keySet().stream(), earlier.keySet().stream())
                .distinct()
                .filter(vat -> vat != Names.systemVat(Names.maker(vat)))
                .map(vat -> of(vat, ""))
                .sorted(order.thenComparingLong(VatLoad::vat).reversed())
                .filter(load -> vats.isOpen(load.vat()))
                .limit(limit)
                .map(load -> of(load.vat(), vats.nameOf(load.vat())))
                .toList();
    }

    /** The time that all vats and sessions have taken. */
    public long microsPerSecond() {
        long nanos = earlier.values().stream().mapToLong(Meter::nanos).sum()
                + present.values().stream().mapToLong(lane -> lane.nanos).sum();
        return nanos / Math.max(1, nowMillis - earlierSinceMillis);
    }

    /** It includes the calls that objects have set aside, because they are parked or slowed. */
    public List<Workload.Inbox> longestInboxes(int limit) {
        Map<Long, Long> waiting = new TreeMap<>();
        vats.withWork().forEach(vat -> waiting.put(vat.id, vat.inbox.length() + vat.notices.length()));
        countHeldBack(Space.STALLS, row -> ((Parking.Stall) row).calls.length(), waiting);
        countHeldBack(Space.PACES, row -> ((ObjectThrottle.Pace) row).calls.length(), waiting);
        return waiting.entrySet().stream()
                .filter(vat -> vat.getValue() > 0 && !Names.isSystemVat(vat.getKey()) && vats.isOpen(vat.getKey()))
                .map(vat -> new Workload.Inbox(of(vat.getKey(), vats.nameOf(vat.getKey())), vat.getValue()))
                .sorted(Comparator.comparingLong(Workload.Inbox::waiting).reversed())
                .limit(limit)
                .toList();
    }

    private void countHeldBack(Space space, ToLongFunction<Object> calls, Map<Long, Long> waiting) {
        Table<?> table = store.tableOf(space);
        for (Key key : table.keys(new Key(0, 0), new Key(Long.MAX_VALUE, 0), MOST_HELD_OBJECTS)) {
            waiting.merge(key.major(), calls.applyAsLong(Objects.requireNonNull(table.skim(key))), Long::sum);
        }
    }

    void called() {
        if (running != null) {
            running.calls++;
        }
    }

    public VatLoad of(long vat, String name) {
        Meter first = earlier.getOrDefault(vat, IDLE);
        Meter second = presentOf(vat);
        return new VatLoad(
                vat, name, first.calls + second.calls, first.nanos + second.nanos, nowMillis - earlierSinceMillis);
    }

    private Meter presentOf(long vat) {
        RunQueue.Lane lane = present.get(vat);
        return lane == null ? IDLE : new Meter(lane.calls, lane.nanos);
    }
}
