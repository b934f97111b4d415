package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.examine.Ranking;
import dev.vatline.kernel.store.SavedSizes;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.load.ListedMove;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Vats and clients' sessions, with how busy they are, what they have saved and what waits for them, and the latest moves. */
public record VatSizes(List<Row> vats, long count, List<ListedMove> moves, List<Integer> silentKernels) {
    private static final int MOST_VATS = 2_000_000;
    private static final int MOST_RANKED = 1_000;

    /** Which come first. */
    public enum Order {
        NAME,
        SIZE,
        BACKLOG,
        CALLS,
        CPU
    }

    /** How the sizes are found. */
    public enum Counting {
        /** They are left at zero. */
        NONE,
        COUNTERS,
        /** By reading all that the vats' kernels have saved. */
        EXACT
    }

    /**
     * One vat.
     *
     * @param references the entries of its c-list
     * @param savedBytes its objects' fields and tables, its c-list and its continuations
     * @param inbox mail that it has not read, and continuations that are ready to run
     * @param heldBack calls that wait for a paced object, or for a client's answer
     * @param undeliveredBytes what it has sent that is still under way. Below the soft limit, this is an estimate.
     * @param cores the share of one core that its turns took, over the last five to ten seconds
     * @param isEstimate whether {@code tableRows} and {@code savedBytes} are
     */
    public record Row(
            String name,
            String id,
            boolean isClient,
            String program,
            int kernel,
            long objects,
            long tableRows,
            long references,
            long continuations,
            long savedBytes,
            long inbox,
            long heldBack,
            long undeliveredBytes,
            boolean isPaced,
            boolean isCut,
            double callsPerSecond,
            double cores,
            boolean isEstimate) {}

    private static final class Sums {
        final Map<Space, Long> rows = new EnumMap<>(Space.class);
        Fact.@Nullable Hosted vat;
        int kernel;
        long savedBytes;
        long heldBack;
        long undeliveredBytes;
        boolean isPaced;
        boolean isCut;
        boolean isEstimate;

        void add(Fact.OfVat fact) {
            switch (fact) {
                case Fact.Total total -> {
                    rows.merge(total.space(), total.rows(), Long::sum);
                    savedBytes += total.bytes();
                }
                case Fact.Sizes(long _, SavedSizes.Totals sizes) -> {
                    rows.put(Space.STATES, sizes.objects());
                    rows.put(Space.OBJECT_ROWS, sizes.tableRows());
                    rows.put(Space.ENTRIES, sizes.references());
                    rows.put(Space.CONTINUATIONS, sizes.continuations());
                    savedBytes = sizes.bytes();
                    isEstimate = sizes.isEstimate();
                }
                case Fact.Flow flow -> {
                    undeliveredBytes += flow.undeliveredBytes();
                    isPaced |= flow.isPaced();
                    isCut |= flow.isCut();
                }
                case Fact.Paced pace -> {
                    heldBack += pace.calls();
                    isPaced = true;
                }
                case Fact.Stalled stall -> heldBack += stall.calls();
                case Fact.Attendance client -> heldBack += client.openCalls();
            }
        }

        Row row(Fact.Hosted it) {
            return new Row(
                    it.name(),
                    Names.show(it.id()),
                    it.isSession(),
                    it.program(),
                    kernel,
                    rows.getOrDefault(Space.STATES, 0L),
                    rows.getOrDefault(Space.OBJECT_ROWS, 0L),
                    rows.getOrDefault(Space.ENTRIES, 0L),
                    rows.getOrDefault(Space.CONTINUATIONS, 0L),
                    savedBytes,
                    it.inboxLength() + it.notices(),
                    heldBack,
                    undeliveredBytes,
                    isPaced,
                    isCut,
                    it.load().callsPerSecond(),
                    it.load().cores(),
                    isEstimate);
        }
    }

    public static VatSizes list(Probe probe, String prefix, Order order, int limit, Counting counting) {
        Map<Long, Sums> sums = new HashMap<>();
        Set<Integer> kernels = new TreeSet<>();
        long all = probe.total(census -> census.vats() + census.sessions());
        boolean maySkim = all > probe.manyRows() && counting != Counting.EXACT && limit <= MOST_RANKED;
        Optional<List<Long>> chosen = !maySkim
                ? Optional.empty()
                : prefix.isEmpty() ? Optional.of(foremost(probe, order, limit)) : ifFew(probe, prefix);
        Function<Space, List<Range>> rows = chosen.map(VatSizes::rowsOf).orElse(space -> List.of(Range.all(space)));
        Map<Integer, Query> named =
                probe.everywhere(Query.of(rows.apply(Space.VATS)).named(prefix));
        Runnable search = () -> probe.forEach(named, Fact.Hosted.class, (kernel, vat) -> {
            if (!Names.isSystemVat(vat.id())) {
                Sums own = sums.computeIfAbsent(vat.id(), _ -> new Sums());
                own.vat = own.vat == null || own.kernel != kernel ? vat : own.vat;
                own.kernel = kernel;
                kernels.add(kernel);
            }
            if (sums.size() > MOST_VATS) {
                throw new IllegalStateException("there are over " + MOST_VATS + " vats: give a prefix");
            }
        });
        // This comes first, since a kernel at which a vat takes long to arrive then counts as silent.
        search.run();
        Rereading.run(probe, search);
        add(probe, kernels, sums, rows, Query.Sieve.ALL, Space.CONNECTIONS, Space.PACES, Space.STALLS, Space.SESSIONS);
        if (counting == Counting.COUNTERS) {
            add(probe, kernels, sums, rows, Query.Sieve.ALL, Space.SAVED_SIZES);
        } else if (counting == Counting.EXACT) {
            add(probe, kernels, sums, rows, Query.Sieve.TOTALS, SavedSizes.SPACES.toArray(Space[]::new));
        }
        Comparator<Row> byName =
                Comparator.comparing(Row::isClient).thenComparing(Row::name).thenComparing(Row::id);
        Comparator<Row> first = switch (order) {
            case NAME -> byName;
            case SIZE -> Comparator.comparingLong(Row::savedBytes).reversed();
            case CALLS -> Comparator.comparingDouble(Row::callsPerSecond).reversed();
            case CPU -> Comparator.comparingDouble(Row::cores).reversed();
            case BACKLOG ->
                Comparator.<Row>comparingLong(row -> row.inbox + row.heldBack)
                        .thenComparingLong(Row::undeliveredBytes)
                        .reversed();
        };
        return new VatSizes(
                sums.values().stream()
                        .map(it -> it.row(Objects.requireNonNull(it.vat)))
                        .sorted(first.thenComparing(byName))
                        .limit(limit)
                        .toList(),
                maySkim && prefix.isEmpty() ? all : sums.size(),
                probe.moves(),
                probe.silentKernels());
    }

    /** The vats and sessions whose names start so, unless there are many. */
    private static Optional<List<Long>> ifFew(Probe probe, String prefix) {
        List<Long> roots = Listings.firstRoots(probe, prefix, Listings.MOST + 1);
        if (roots.size() > Listings.MOST) {
            return Optional.empty();
        }
        List<Long> sessions = Listings.sessions(probe, prefix);
        return sessions.size() > Listings.MOST
                ? Optional.empty()
                : Optional.of(Stream.concat(Listings.vatsOf(probe, roots).stream(), sessions.stream())
                        .toList());
    }

    /** Has the kernels rank their own vats. A backlog has several parts, and each is ranked by itself. */
    private static List<Long> foremost(Probe probe, Order order, int limit) {
        List<Long> first =
                order == Order.NAME ? Listings.vatsOf(probe, Listings.firstRoots(probe, "", limit)) : List.of();
        if (first.size() == limit) {
            return first;
        }
        Query.Sieve sieve = switch (order) {
            case NAME -> Query.Sieve.FIRST_NAMED;
            case SIZE, BACKLOG -> Query.Sieve.FULLEST;
            case CALLS -> Query.Sieve.MOST_CALLED;
            case CPU -> Query.Sieve.BUSIEST;
        };
        Stream<Space> spaces = switch (order) {
            case SIZE -> Stream.of(Space.SAVED_SIZES);
            case BACKLOG -> Stream.of(Space.VATS, Space.CONNECTIONS, Space.PACES, Space.STALLS, Space.SESSIONS);
            case NAME, CALLS, CPU -> Stream.of(Space.VATS);
        };
        return spaces.map(space ->
                        Query.of(sieve, Names.NONE, List.of(Range.all(space))).atMost(limit))
                .flatMap(query -> probe.rank(query).stream())
                .map(found -> Ranking.name(found.fact()))
                .distinct()
                .toList();
    }

    private static Function<Space, List<Range>> rowsOf(List<Long> vats) {
        return space -> vats.stream().map(vat -> Range.under(space, vat)).toList();
    }

    private static void add(
            Probe probe,
            Set<Integer> kernels,
            Map<Long, Sums> sums,
            Function<Space, List<Range>> rows,
            Query.Sieve sieve,
            Space... spaces) {
        Query query = Query.of(
                sieve,
                Names.NONE,
                Stream.of(spaces).map(rows).flatMap(List::stream).toList());
        probe.forEach(Probe.inEach(kernels, _ -> query), Fact.OfVat.class, (kernel, fact) -> {
            Sums own = sums.get(fact.vat());
            // During a move, another kernel has a copy of a vat's rows.
            if (own != null && own.kernel == kernel) {
                own.add(fact);
            }
        });
    }
}
