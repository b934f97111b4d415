package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest.Decide;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.LongToIntFunction;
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
    private static final Comparator<Incident> OLDEST_FIRST =
            Comparator.comparingLong(Incident::timeMillis).thenComparingLong(it -> Incident.parse(it.id()));

    /** The oldest few, of {@code total}. */
    public record Listing(List<Incident> oldest, long total) {}

    public Listing list(int limit) {
        PriorityQueue<Incident> kept = new PriorityQueue<>(OLDEST_FIRST.reversed());
        long[] total = {0};
        forEach((_, incident) -> {
            kept.add(incident);
            if (++total[0] > limit) {
                kept.remove();
            }
        });
        return new Listing(kept.stream().sorted(OLDEST_FIRST).toList(), total[0]);
    }

    /** Deals with all that there are now, oldest first in each kernel, so one that fails again is not retried twice. */
    public long decideAll(Decide.Action action, String reason) {
        // Ids do not give the order of a moved vat's incidents.
        record Found(int kernel, long timeMillis, long id) {}
        List<Found> found = new ArrayList<>();
        Map<Long, Integer> moved = new HashMap<>();
        forEach((kernel, incident) -> {
            long id = Incident.parse(incident.id());
            if (action != Decide.Action.RETRY || incident.canRetry()) {
                found.add(new Found(kernel, incident.timeMillis(), id));
                if (kernel != Names.maker(id)) {
                    moved.put(id, kernel);
                }
            }
        });
        found.sort(Comparator.comparingInt(Found::kernel)
                .thenComparingLong(Found::timeMillis)
                .thenComparingLong(Found::id));
        long[] ids = found.stream().mapToLong(Found::id).toArray();
        return decide(action, ids, id -> moved.getOrDefault(id, Names.maker(id)), reason);
    }

    /**
     * Deals with these in the order given, and returns how many were there. Each batch has committed before the next is
     * sent, so a failover cannot reorder them.
     */
    public long decide(Decide.Action action, long[] ids, String reason) {
        Map<Long, Integer> kernels = new HashMap<>();
        return decide(action, ids, id -> kernels.computeIfAbsent(id, this::kernelOf), reason);
    }

    /** An id names the kernel that gave it out, but an incident moves with its vat. */
    private int kernelOf(long id) {
        int[] found = {Names.maker(id)};
        if (probe.row(found[0], space, 0, id, Fact.class) == null && !probe.isSilent(found[0])) {
            probe.sweep(probe.kernels(), Query.of(Range.row(space, 0, id)), (kernel, _) -> {
                found[0] = kernel;
                return false;
            });
        }
        return found[0];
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

    private void forEach(BiConsumer<Integer, Incident> action) {
        probe.sweep(probe.kernels(), Query.of(Range.all(space)), (kernel, fact) -> {
            Incident incident = Incident.of(fact);
            if ((vat == null || vat.equals(incident.vat())) && (type == null || type.equals(incident.type()))) {
                action.accept(kernel, incident);
            }
            return true;
        });
    }
}
