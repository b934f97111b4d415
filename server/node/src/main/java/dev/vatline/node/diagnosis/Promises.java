package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.examine.Ranking;
import dev.vatline.kernel.store.Space;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The unresolved promises that have waited longest, or have the most queued behind them.
 *
 * @param isEstimate whether there were so many that only the {@linkplain Query.Sieve#EARLIEST earliest} were compared
 */
public record Promises(List<Row> promises, long rowsRead, List<Integer> silentKernels, boolean isEstimate) {
    public static final int MOST = 10_000;

    /**
     * One promise.
     *
     * @param holder one of those who hold it, if one is among the oldest too
     */
    public record Row(
            String promise,
            int kernel,
            long ageMillis,
            long queuedFrames,
            long queuedBytes,
            String waitsFor,
            @Nullable String holder) {}

    public static Promises list(Probe probe, Query.Sieve order, int limit) {
        if (limit < 1 || limit > MOST) {
            throw new IllegalArgumentException("the limit must be from 1 to " + MOST);
        }
        // A result that has no place, or whose call has not arrived, is only in its caller's c-list.
        List<Range> ranges = order == Query.Sieve.OLDEST
                ? List.of(Range.all(Space.PLACES), Range.all(Space.ENTRIES))
                : List.of(Range.all(Space.PLACES));
        boolean skims = order == Query.Sieve.OLDEST
                && probe.total(census -> census.places() + census.promiseHandles()) > probe.manyRows();
        List<Found<Fact>> ranked = probe.rank(Query.of(skims ? Query.Sieve.EARLIEST : order, Names.NONE, ranges)
                .atMost(limit)
                .withValues(0));
        Map<Long, Fact> details = details(probe, ranked);
        return new Promises(
                ranked.stream().map(found -> row(probe, found, details)).toList(),
                probe.rowsRead(),
                probe.silentKernels(),
                skims);
    }

    /** The places and holders of the entries that were chosen, by name. */
    private static Map<Long, Fact> details(Probe probe, Collection<Found<Fact>> chosen) {
        Map<Integer, List<Range>> rows = new TreeMap<>();
        for (Found<Fact> found : chosen) {
            if (found.fact() instanceof Fact.Holding entry) {
                rows.computeIfAbsent(entry.home(), _ -> new ArrayList<>())
                        .add(Range.row(Space.PLACES, entry.name(), 0));
                rows.computeIfAbsent(found.kernel(), _ -> new ArrayList<>())
                        .add(Range.row(Space.VATS, entry.holder(), 0));
            }
        }
        Map<Integer, Query> queries = new TreeMap<>();
        rows.forEach((kernel, ranges) -> queries.put(kernel, Query.of(ranges)));
        Map<Long, Fact> details = new HashMap<>();
        probe.forEach(
                queries,
                Fact.class,
                (_, fact) -> details.put(fact instanceof Fact.Hosted vat ? vat.id() : Ranking.name(fact), fact));
        return details;
    }

    private static Row row(Probe probe, Found<Fact> found, Map<Long, Fact> details) {
        long name = Ranking.name(found.fact());
        long ageMillis = probe.ageMillis(found.kernel(), Ranking.sinceMillis(found.fact()));
        Fact.Holding entry = found.fact() instanceof Fact.Holding holding ? holding : null;
        String holder = entry != null && details.get(entry.holder()) instanceof Fact.Hosted vat ? Words.of(vat) : null;
        int kernel = entry == null ? found.kernel() : entry.home();
        return details.getOrDefault(name, found.fact()) instanceof Fact.Home place
                ? new Row(
                        Names.show(name),
                        kernel,
                        ageMillis,
                        place.queuedFrames(),
                        place.queuedBytes(),
                        cause(place),
                        holder)
                : new Row(Names.show(name), kernel, ageMillis, 0, 0, "a call", holder);
    }

    private static String cause(Fact.Home place) {
        if (place.isResolved()) {
            return Names.isPromise(place.forwarder())
                    ? "promise " + Names.show(place.forwarder())
                    : "nothing: it has settled";
        }
        return switch (Names.kind(place.cause())) {
            case RESOLVER -> "resolver " + Names.show(place.cause());
            case OBJECT, PROMISE -> "a call on " + Names.show(place.cause());
            case RECORD ->
                place.cause() == Names.NONE
                        ? "a tail call"
                        : Names.isSystemVat(place.cause()) ? "a vat's move" : "room on a connection";
        };
    }
}
