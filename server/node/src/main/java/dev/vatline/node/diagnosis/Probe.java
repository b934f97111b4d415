package dev.vatline.node.diagnosis;

import dev.vatline.base.Names;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.VatMove;
import dev.vatline.kernel.examine.Fact;
import dev.vatline.kernel.examine.Page;
import dev.vatline.kernel.examine.Query;
import dev.vatline.kernel.examine.Range;
import dev.vatline.kernel.examine.Ranking;
import dev.vatline.kernel.store.Space;
import dev.vatline.node.admin.AdminClient;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.Administration;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.QuestionQueue;
import dev.vatline.node.load.ListedMove;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.runtime.Grant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts queries to a cluster's kernels for one diagnosis, and remembers which were silent. Its methods wait. */
public final class Probe {
    /** Waits for a reply: by blocking, or by running a simulation. */
    public interface Waiter {
        AdminReply await(CompletableFuture<AdminReply> reply);
    }

    /** Hears how long work is going, after each page. */
    public interface Progress {
        void read(long rows, int kernelsLeft);
    }

    /** More than any cluster has. */
    public static final long ALL_ROWS = Long.MAX_VALUE / 2;

    private static final int AT_ONCE = 128;
    private static final long ARRIVAL_PATIENCE_MILLIS = 10_000;

    private final Administration client;
    private final Waiter waiter;
    private final Progress progress;
    private final Map<Integer, Long> clocks = new HashMap<>();
    private final Map<Integer, Long> firstClocks = new HashMap<>();
    private final Map<Long, Integer> homes = new HashMap<>();
    private final Map<Integer, Administration> routes = new HashMap<>();
    private final Set<Integer> silent = new TreeSet<>();
    private final AdminReply.Reports reports;
    private final Health health;
    private long rowsRead;
    private long manyRows = 100_000;
    private long patienceMillis = Long.MAX_VALUE;

    /** Throws {@link IllegalStateException} if the cluster refuses, or cannot be reached. So may any later use. */
    public Probe(Administration client, Waiter waiter, Progress progress) {
        this.client = client;
        this.waiter = waiter;
        this.progress = progress;
        reports = status();
        health = new Health(reports);
    }

    /** The kernels that did not answer. What they have is missing from the result. */
    public List<Integer> silentKernels() {
        return List.copyOf(silent);
    }

    /** Sets how many rows are too many to read for one question. Past that, diagnoses take shortcuts. */
    public Probe takingAsMany(long rows) {
        manyRows = rows;
        return this;
    }

    /** Has each kernel count as silent from this long after its first answer, which ends any search. */
    Probe givingUpAfter(long millis) {
        patienceMillis = millis;
        return this;
    }

    long manyRows() {
        return manyRows;
    }

    /** The sum of one of the kernels' counts, as of the probe's start. */
    long total(ToLongFunction<Census> count) {
        return health.censuses().stream().mapToLong(count).sum();
    }

    public long rowsRead() {
        return rowsRead;
    }

    List<ListedMove> moves() {
        return health.moves();
    }

    /** Words to end a step with, if the vat that it waits for is paused. */
    String pauseOf(Fact.@Nullable Hosted vat) {
        return reports.pauses().stream()
                .filter(vats -> vat != null
                        && !vat.isSession()
                        && !Names.isSystemVat(vat.id())
                        && Grant.matches(List.of(vats), vat.name()))
                .map(vats -> "; the vat is paused, until `vatline resume '" + vats + "'`")
                .findFirst()
                .orElse("");
    }

    List<Integer> kernels() {
        return reports.map().liveKernelIds();
    }

    /** The kernels whose hosts are alive. A retired one's is in its heir. */
    List<Integer> hosts() {
        ClusterMap map = reports.map();
        return map.kernels().stream()
                .map(ClusterMap.ReplicaSet::kernel)
                .filter(kernel -> !map.isAbandoned(kernel))
                .toList();
    }

    /** The kernel that a vat is in, by its birth kernel's word. */
    int kernelOf(long vat) {
        if (!homes.containsKey(vat)) {
            var _ = vat(vat);
        }
        return homes.getOrDefault(vat, Names.maker(vat));
    }

    /** The vat has just been seen there, which its birth kernel may not know yet. */
    void noteHome(long vat, int kernel) {
        homes.put(vat, kernel);
    }

    /** If it has, the kernel may have deleted some of its rows before they were read. */
    boolean hasLeft(long vat, int kernel) {
        return row(kernel, Space.VATS, vat, 0, Fact.class) == null && !isSilent(kernel);
    }

    /** A vat that has not moved costs one question. */
    Fact.@Nullable Hosted vat(long id) {
        if (isAbandoned(Names.maker(id))) {
            Found<Fact.Hosted> moved =
                    find(everywhere(Query.of(Range.row(Space.VATS, id, 0))), Fact.Hosted.class, (_, _) -> true);
            homes.put(id, moved == null ? Names.maker(id) : moved.kernel());
            return moved == null ? null : moved.fact();
        }

        Query either = Query.of(Range.row(Space.VATS, id, 0), Range.row(Space.WHEREABOUTS, id, 0));
        Fact found = first(Names.maker(id), either, Fact.class);
        if (found instanceof Fact.Whereabouts(int kernel)) {
            homes.put(id, serving(kernel));
            return row(kernel, Space.VATS, id, 0, Fact.Hosted.class);
        }
        homes.put(id, serving(Names.maker(id)));
        return (Fact.Hosted) found;
    }

    /** The kernel that has what an id or a row says is in another: that one, or its heir. */
    int serving(int kernel) {
        return reports.map().successorOf(kernel);
    }

    /** Such a kernel has no rows, so what has left it must be looked for everywhere. */
    boolean isAbandoned(int kernel) {
        return reports.map().isAbandoned(serving(kernel));
    }

    boolean hasAuditCopies() {
        return AuditLog.hasCopies(reports.map());
    }

    /** Whether an {@code abandon} has begun, and has not finished. */
    public boolean awaitsRepairs() {
        return !reports.map().unrepaired().isEmpty();
    }

    boolean isSilent(int kernel) {
        return silent.contains(kernel);
    }

    void noteSilent(int kernel) {
        silent.add(kernel);
    }

    /**
     * Waits until each vat that is between two kernels now has arrived. A target that takes too long counts as silent.
     *
     * @return each kernel's time when it was asked. Vats that it stops from then on have not been waited for.
     */
    Map<Integer, Long> awaitArrivals() {
        List<Fact.Leaving> moves = new ArrayList<>();
        forEach(everywhere(Query.of(Range.all(Space.LEAVING_VATS))), Fact.Leaving.class, (_, move) -> moves.add(move));
        Map<Integer, Long> askedMillis = new TreeMap<>(clocks);
        moves.stream().filter(Fact.Leaving::hasStopped).forEach(leaving -> awaitArrival(leaving.move()));
        return askedMillis;
    }

    private void awaitArrival(VatMove move) {
        int source = serving(move.source());
        int target = serving(move.target());
        long sinceMillis = clocks.getOrDefault(source, 0L);
        while (!reports.map().isAbandoned(target)
                && row(target, Space.VATS, move.vat(), 0, Fact.class) == null
                && !isSilent(target)
                && row(source, Space.LEAVING_VATS, move.vat(), 0, Fact.class) != null) {
            if (ageMillis(source, sinceMillis) > ARRIVAL_PATIENCE_MILLIS) {
                silent.add(target);
            }
        }
    }

    /** A kernel and where it runs, such as {@code kernel 3 (us-1)}. */
    String site(int named) {
        int kernel = serving(named);
        if (isAbandoned(kernel)) {
            return "kernel " + kernel + " (abandoned)";
        }

        Health.Lead lead = health.lead(kernel);
        return "kernel " + kernel
                + (lead == null ? "" : " (" + reports.map().node(lead.node()).name() + ")");
    }

    List<String> replicas(int kernel) {
        return holders(kernel).map(node -> reports.map().node(node).name()).toList();
    }

    /** How long ago a time was, by the clock of the kernel that gave it. */
    long ageMillis(int kernel, long sinceMillis) {
        return Math.max(0, clocks.getOrDefault(kernel, sinceMillis) - sinceMillis);
    }

    <T extends Fact> @Nullable T first(int kernel, Query query, Class<T> type) {
        List<T> facts = read(kernel, query.atMost(1), type);
        return facts.isEmpty() ? null : facts.getFirst();
    }

    <T extends Fact> @Nullable T row(int kernel, Space space, long major, long minor, Class<T> type) {
        return first(kernel, Query.of(Range.row(space, major, minor)), type);
    }

    /** Up to the query's limit of facts. */
    <T extends Fact> List<T> read(int kernel, Query query, Class<T> type) {
        List<T> facts = new ArrayList<>();
        var _ = find(Map.of(kernel, query), type, (_, fact) -> {
            facts.add(fact);
            return facts.size() >= query.limit();
        });
        return facts;
    }

    /** All facts of each kernel's query, read side by side. A retired kernel's are listed under it, not under its heir. */
    <T extends Fact> Map<Integer, List<T>> readEach(Map<Integer, Query> queries, Class<T> type) {
        Map<Integer, List<T>> facts = new HashMap<>();
        QuestionQueue queue = queue(AT_ONCE);
        queries.forEach((kernel, query) -> {
            if (!isSilent(kernel)) {
                examine(serving(kernel), query, queue, ALL_ROWS, (_, fact) -> {
                    if (type.isInstance(fact)) {
                        facts.computeIfAbsent(kernel, _ -> new ArrayList<>()).add(type.cast(fact));
                    }
                    return false;
                });
            }
        });
        queue.run();
        return facts;
    }

    /** As {@link #read}, but it gives up after {@link #manyRows}. Empty if it has then found nothing. */
    Optional<List<Fact>> search(int kernel, Query query) {
        List<Fact> facts = new ArrayList<>();
        long lastRow = rowsRead + manyRows;
        QuestionQueue queue = queue(1);
        if (!isSilent(kernel)) {
            examine(
                    serving(kernel),
                    query,
                    queue,
                    lastRow,
                    (_, fact) -> facts.add(fact) && facts.size() >= query.limit());
        }
        queue.run();
        return facts.isEmpty() && rowsRead >= lastRow ? Optional.empty() : Optional.of(facts);
    }

    /** One page from every kernel, side by side. */
    void skim(Query query, BiConsumer<Integer, Fact> action) {
        QuestionQueue queue = queue(AT_ONCE);
        for (int kernel : kernels()) {
            if (health.lead(kernel) != null && !isSilent(kernel)) {
                queue.add(() -> askLater(kernel, new AdminRequest.Examine(kernel, query)), reply -> {
                    if (reply instanceof AdminReply.Examined examined) {
                        examined.page().facts().forEach(fact -> action.accept(kernel, fact));
                    }
                });
            }
        }
        queue.run();
    }

    /** As {@link #forEach}, for only the first page of each query. */
    void firstPages(Map<Integer, Query> queries, BiConsumer<Integer, Fact> action) {
        QuestionQueue queue = queue(AT_ONCE);
        queries.forEach((kernel, query) -> {
            if (!isSilent(serving(kernel))) {
                examine(serving(kernel), query, queue, 0, (at, fact) -> {
                    action.accept(at, fact);
                    return false;
                });
            }
        });
        queue.run();
    }

    /** The best of all kernels by a ranking sieve. Each kernel ranks its own rows, so few cross the network. */
    List<Found<Fact>> rank(Query query) {
        List<Found<Fact>> candidates = new ArrayList<>();
        forEach(everywhere(query), Fact.class, (kernel, fact) -> {
            candidates.add(new Found<>(kernel, fact));
            if (candidates.size() > 2 * query.limit()) {
                candidates.retainAll(Set.copyOf(Ranking.best(candidates, Found::fact, query)));
            }
        });
        return Ranking.best(candidates, Found::fact, query);
    }

    /** The same query for every kernel. */
    Map<Integer, Query> everywhere(Query query) {
        return inEach(kernels(), _ -> query);
    }

    static Map<Integer, Query> inEach(Collection<Integer> kernels, IntFunction<Query> query) {
        Map<Integer, Query> queries = new LinkedHashMap<>();
        kernels.forEach(kernel -> queries.put(kernel, query.apply(kernel)));
        return queries;
    }

    /** Gives each fact of a type to an action, with its kernel. */
    <T extends Fact> void forEach(Map<Integer, Query> queries, Class<T> type, BiConsumer<Integer, T> action) {
        var _ = find(queries, type, (kernel, fact) -> {
            action.accept(kernel, fact);
            return false;
        });
    }

    /** Reads from all the kernels side by side, so that a small one is not behind a large one, until a fact is wanted. */
    <T extends Fact> @Nullable Found<T> find(
            Map<Integer, Query> queries, Class<T> type, BiPredicate<Integer, T> isWanted) {
        List<Found<T>> found = new ArrayList<>();
        QuestionQueue queue = queue(AT_ONCE);
        BiPredicate<Integer, Fact> isLast = (kernel, fact) -> {
            if (type.isInstance(fact) && isWanted.test(kernel, type.cast(fact))) {
                found.add(new Found<>(kernel, type.cast(fact)));
            }
            return !found.isEmpty();
        };
        queries.forEach((kernel, query) -> {
            if (!isSilent(kernel)) {
                examine(serving(kernel), query, queue, ALL_ROWS, isLast);
            }
        });
        queue.run();
        return found.isEmpty() ? null : found.getFirst();
    }

    private void examine(
            int kernel, Query query, QuestionQueue queue, long lastRow, BiPredicate<Integer, Fact> isLast) {
        if (isAbandoned(kernel)) {
            return;
        }

        queue.add(() -> askLater(kernel, new AdminRequest.Examine(kernel, query)), reply -> {
            if (reply instanceof AdminReply.Unavailable) {
                silent.add(kernel);
                return;
            }
            Page page = reply.expect(AdminReply.Examined.class).page();
            clocks.put(kernel, page.timeMillis());
            if (ageMillis(kernel, firstClocks.computeIfAbsent(kernel, _ -> page.timeMillis())) > patienceMillis) {
                silent.add(kernel);
                return;
            }
            rowsRead += page.rowsRead();
            if (page.facts().stream().anyMatch(fact -> isLast.test(kernel, fact))) {
                queue.clear();
                return;
            }
            if (!page.rest().isEmpty() && rowsRead < lastRow) {
                examine(kernel, next(query, page), queue, lastRow, isLast);
            }
            progress.read(rowsRead, queue.size());
        });
    }

    AdminReply ask(int kernel, AdminRequest request) {
        return waiter.await(route(kernel).ask(request));
    }

    CompletableFuture<AdminReply> askLater(int kernel, AdminRequest request) {
        return route(kernel).ask(request, AdminClient.ELECTION_PATIENCE);
    }

    AdminReply await(CompletableFuture<AdminReply> reply) {
        return waiter.await(reply);
    }

    /** The nodes at which the reading of a kernel's cut can be resumed. Its usual leader, which has just failed, is last. */
    List<Integer> keepersOfCut(int kernel) {
        return holders(kernel).toList().reversed();
    }

    boolean searchesWithoutMap() {
        return health.lead(ClusterMetadata.KEEPERS) == null;
    }

    /** Whether a node searches in place of the map's leader, as the first of those that answer. */
    public boolean standsInForMap(int node) {
        return searchesWithoutMap() && reports.nodes().stream().allMatch(other -> other.node() >= node);
    }

    /** Whether a later map than the probe's may have added a kernel of this number. */
    boolean mayBeUnlisted(int kernel) {
        return kernel >= reports.map().kernels().size() && searchesWithoutMap();
    }

    /**
     * The probe's map, once the leaders of these terms have shown that they have no later one. A node takes no packet from a
     * kernel that its map lacks, so they have heard from none that it does not list.
     */
    ClusterMap newestMapAmong(Map<Integer, Integer> terms) {
        AdminReply.Reports now = status();
        if (!new Health(now).terms().entrySet().containsAll(terms.entrySet())
                || now.nodes().stream()
                        .anyMatch(node -> node.mapVersion() > reports.map().version())) {
            throw new IllegalStateException("the map has no leader, and the cluster is changing");
        }
        return reports.map();
    }

    /** Asks these kernels nothing more. */
    void countAsSilent(List<Integer> kernels) {
        silent.addAll(kernels);
    }

    QuestionQueue queue(int atOnce) {
        return new QuestionQueue(waiter::await, atOnce);
    }

    /** Asks anew for the term of each kernel that has a leader. */
    Map<Integer, Integer> currentTerms() {
        return new Health(status()).terms();
    }

    private AdminReply.Reports status() {
        return waiter.await(client.ask(new AdminRequest.Status())).expect(AdminReply.Reports.class);
    }

    void noteRows(int rows) {
        rowsRead += rows;
        progress.read(rowsRead, 0);
    }

    /** Straight to its leader: the link that an operator asks about may be the one between the kernel and another node. */
    private Administration route(int kernel) {
        return routes.computeIfAbsent(kernel, _ -> {
            Health.Lead lead = health.lead(kernel);
            return client.startingAt(Stream.concat(Stream.ofNullable(lead).map(Health.Lead::node), holders(kernel))
                    .map(node -> reports.map().node(node).address())
                    .toList());
        });
    }

    private Stream<Integer> holders(int kernel) {
        return reports.map().kernels().stream()
                .filter(seat -> seat.kernel() == kernel)
                .flatMap(seat -> seat.holders().stream());
    }

    /** A search takes its ranges in turn, so that what is in a short one is not behind millions of rows in another. */
    private static Query next(Query query, Page page) {
        List<Range> rest = new ArrayList<>(page.rest());
        Collections.rotate(rest, query.sieve() == Query.Sieve.CONCERNING ? -1 : 0);
        return query.over(rest);
    }
}
