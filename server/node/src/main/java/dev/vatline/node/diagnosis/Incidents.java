package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest.Decide;
import dev.vatline.node.admin.Health;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A selection of the cluster's parked turns or unobserved failures, to list or to deal with in bulk.
 *
 * @param space {@link Space#PARKED_TURNS} or {@link Space#FAILURES}
 * @param vat if not null, only those of the vat or the client with this name
 * @param type if not null, only those whose failure has this type
 */
public record Incidents(
        Probe probe,
        Space space,
        @Nullable String vat,
        @Nullable String type) {
    private static final int MOST_ROUNDS = 4;
    private static final long COUNTING_MILLIS = 10_000;
    private static final Comparator<Incident> OLDEST_FIRST =
            Comparator.comparingLong(Incident::timeMillis).thenComparingLong(it -> Incident.parse(it.id()));

    /** The oldest few, of {@code total}. */
    public record Listing(List<Incident> oldest, long total) {}

    /** {@link Health#waitingWork()}, counted by id if vats are moving and that can be done in ten seconds. */
    public static List<String> waitingWork(Health health, Supplier<Probe> probes) {
        if (!health.movesVats() || !health.isServing()) {
            return health.waitingWork();
        }
        Probe probe = probes.get().givingUpAfter(COUNTING_MILLIS);
        long parked =
                new Incidents(probe, Space.PARKED_TURNS, null, null).locateAll().size();
        long failures =
                new Incidents(probe, Space.FAILURES, null, null).locateAll().size();
        return probe.silentKernels().isEmpty() ? health.waitingWork(parked, failures) : health.waitingWork();
    }

    public Listing list(int limit) {
        PriorityQueue<Incident> kept = new PriorityQueue<>(OLDEST_FIRST.reversed());
        long total = locate(incident -> {
                    kept.add(incident);
                    if (kept.size() > limit) {
                        kept.remove();
                    }
                })
                .size();
        return new Listing(kept.stream().sorted(OLDEST_FIRST).toList(), total);
    }

    /** Deals with all that there are now, oldest first in each kernel, so one that fails again is not retried twice. */
    public long decideAll(Decide.Action action, String reason) {
        // Ids do not give the order of a moved vat's incidents.
        record Found(long timeMillis, long id) {}
        List<Found> found = new ArrayList<>();
        Map<Long, Integer> kernels = locate(incident -> {
            if (action != Decide.Action.RETRY || incident.canRetry()) {
                found.add(new Found(incident.timeMillis(), Incident.parse(incident.id())));
            }
        });
        found.sort(Comparator.comparing((Found it) -> kernels.get(it.id))
                .thenComparingLong(Found::timeMillis)
                .thenComparingLong(Found::id));
        return follow(action, found.stream().mapToLong(Found::id).toArray(), kernels, reason);
    }

    /**
     * Deals with these in the order given, and returns how many were there. Each batch has committed before the next is
     * sent, so a failover cannot reorder them.
     */
    public long decide(Decide.Action action, long[] ids, String reason) {
        Map<Long, Integer> kernels = new HashMap<>();
        for (long id : ids) {
            if (probe.row(Names.maker(id), space, 0, id, Fact.class) != null || probe.isSilent(Names.maker(id))) {
                kernels.put(id, probe.serving(Names.maker(id)));
            } else {
                // An id names the kernel that gave it out, but an incident moves with its vat.
                kernels.putAll(locateAll());
                break;
            }
        }
        return follow(action, ids, kernels, reason);
    }

    /** Deals with each where it was seen, and then with those that have moved with their vats since. */
    private long follow(Decide.Action action, long[] ids, Map<Long, Integer> seen, String reason) {
        LongToIntFunction kernelOf = id -> seen.getOrDefault(id, Names.maker(id));
        long[] surviving = Arrays.stream(ids)
                .filter(id -> !probe.isAbandoned(kernelOf.applyAsInt(id)))
                .toArray();
        long count = decide(action, surviving, kernelOf, reason);
        if (count == ids.length) {
            return count;
        }
        Map<Long, Integer> now = locateAll();
        long[] moved = Arrays.stream(ids)
                .filter(id -> now.containsKey(id) && !Objects.equals(now.get(id), seen.get(id)))
                .toArray();
        return moved.length == 0 ? count : count + follow(action, moved, now, reason);
    }

    private long decide(Decide.Action action, long[] ids, LongToIntFunction kernelOf, String reason) {
        long count = 0;
        for (int from = 0, to = 0; from < ids.length; from = to) {
            int named = kernelOf.applyAsInt(ids[from]);
            int kernel = probe.serving(named);
            while (to < ids.length && to - from < Decide.MOST_IDS && kernelOf.applyAsInt(ids[to]) == named) {
                to++;
            }
            count += switch (probe.ask(kernel, new Decide(kernel, action, Arrays.copyOfRange(ids, from, to), reason))) {
                case AdminReply.Decided(int decided) -> decided;
                case AdminReply.Refused(String why) -> throw new IllegalStateException(why);
                default ->
                    throw new IllegalStateException("kernel " + kernel + " did not answer, after " + count
                            + " had been dealt with. The same command goes on with the rest");
            };
        }
        return count;
    }

    private Map<Long, Integer> locateAll() {
        return new Incidents(probe, space, null, null).locate(_ -> {});
    }

    /**
     * Visits each once, and returns the kernels where they were last seen, by their ids. Kernels are read at different
     * moments, so one reading misses a vat that is moving. One that sees a vat in a new kernel may have caught only some of its
     * incidents there, which would upset their order.
     */
    private Map<Long, Integer> locate(Consumer<Incident> visitor) {
        Map<Long, Integer> kernels = new HashMap<>();
        read(kernels, visitor);
        boolean[] hasAnyMoved = {true};
        for (int round = 0; hasAnyMoved[0] && round < MOST_ROUNDS; round++) {
            Rereading.run(probe, () -> hasAnyMoved[0] = read(kernels, visitor));
        }
        return kernels;
    }

    /** Returns whether any was in another kernel before. */
    private boolean read(Map<Long, Integer> kernels, Consumer<Incident> visitor) {
        boolean[] hasAnyMoved = {false};
        probe.forEach(probe.everywhere(Query.of(Range.all(space))), Fact.class, (kernel, fact) -> {
            Incident incident = Incident.of(fact);
            if ((vat == null || incident.isOf(vat)) && (type == null || type.equals(incident.type()))) {
                Integer before = kernels.put(Incident.parse(incident.id()), kernel);
                if (before == null) {
                    visitor.accept(incident);
                } else {
                    hasAnyMoved[0] |= !before.equals(kernel);
                }
            }
        });
        return hasAnyMoved[0];
    }
}
