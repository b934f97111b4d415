package dev.vatline.bench.crowd;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.crowd.Member.Counts;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.bench.overload.Bystanders;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.kernel.Census;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** A crowd loads kernel 0, and a neighbour there is called from a session in kernel 1. */
public final class CrowdBench {
    /** What the crowd does. */
    public enum Kind {
        /** Payers offer twice their capacity to as many accounts, by their own timers. */
        OVERLOAD,
        /** The same through agents in a third kernel, until a time. Then the cluster recovers. */
        AGENTS,
        /** Each vat has one timer, all for one instant. */
        TIMERS,
        /** Payers in eight kernels keep ten calls each under way to one account. */
        ACCOUNT
    }

    /** What to run. */
    public record Settings(Kind kind, int vats, Duration length, boolean isSpread, int heapMebibytes) {}

    /** So many batches under way show the capacity. */
    private static final int CAPACITY_BATCHES = 400;

    private static final int CAPACITY_SECONDS = 6;

    private final Settings settings;
    private final LocalCluster cluster;
    private final Client client;
    private final Bystanders neighbour;
    private final Consumer<String> progress;
    private final Figures figures = new Figures();
    private final int kernels;

    private CrowdBench(
            Settings settings, LocalCluster cluster, Client client, Client outsider, Consumer<String> progress) {
        this.settings = settings;
        this.cluster = cluster;
        this.client = client;
        this.progress = progress;
        neighbour = new Bystanders(outsider, 1);
        kernels = client.clusterMap().kernels().size();
    }

    public static Figures run(Settings settings, List<String> javaOptions, Consumer<String> progress) {
        ClusterPlan plan = ClusterPlan.of(3)
                .regions(settings.isSpread ? 3 : 1)
                .spread(settings.isSpread)
                .replicas(3)
                .kernelsPerNode(settings.kind == Kind.ACCOUNT ? 3 : 1)
                .heapMebibytes(settings.heapMebibytes)
                .javaOptions(javaOptions);
        progress.accept("starting " + plan.describe());
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            ClientOptions options =
                    cluster.clientOptions(cluster.regions().getFirst()).onKernel(1);
            try (Client client = Client.connect(options);
                    Client outsider = Client.connect(options)) {
                BENCH.deploy(client);
                var _ = client.ended().thenRun(outsider::abort);
                return Nodes.whileAlive(
                        cluster, client, new CrowdBench(settings, cluster, client, outsider, progress)::measure);
            }
        }
    }

    private Figures measure() {
        figures.put(
                "neighbour_calm_p99_ms",
                neighbour.alone(Duration.ofSeconds(1)).getFirst().millisAt(99));
        progress.accept("creating " + settings.vats + " vats");
        switch (settings.kind) {
            case OVERLOAD -> overload();
            case AGENTS -> agents();
            case TIMERS -> timers();
            case ACCOUNT -> account();
        }
        figures.checkEqual(0, neighbour.wrong(), "the neighbour's calls with a wrong answer or none");
        return figures;
    }

    private void overload() {
        int vats = settings.vats;
        Members accounts = Members.create(client, "account", vats, _ -> 0);
        Members payers = Members.create(client, "payer", vats, number -> 1 + number % (kernels - 1));
        progress.accept("finding the capacity");
        double capacity = IntStream.range(0, 3)
                .mapToDouble(_ -> loop(
                        payers,
                        accounts,
                        CAPACITY_BATCHES,
                        Duration.ofSeconds(Math.min(CAPACITY_SECONDS, settings.length.toSeconds()))))
                .max()
                .orElseThrow();
        int chains = vats * (int) Math.max(1, Math.round(2 * capacity / 100 / vats));
        long periodMillis = Math.max(1, Math.round(1000.0 * chains * Member.BATCH_CALLS / (2 * capacity)));
        long rounds = Math.max(1, settings.length.toMillis() / periodMillis);
        long offered = chains * rounds * Member.BATCH_CALLS;
        long before = sum(payers.counts(), Counts::sent);
        long startMillis = System.currentTimeMillis() + 1000 + vats / 5;
        payers.each(
                chains,
                chain -> payers.get(chain)
                        .offer(accounts.get(chain), startMillis + chain * periodMillis / chains, periodMillis, rounds));
        progress.accept("offering %.0f calls a second".formatted(2 * capacity));
        sleepUntil(startMillis);
        beside(() -> {
            sleepUntil(startMillis + settings.length.toMillis());
            figures.put("unacknowledged_frames", (double) total(Census::unacknowledgedFrames));
            awaitSteps();
        });
        long tookMillis = lastMillis(payers.counts()) - startMillis;
        figures.checkEqual(before + offered, checkBooks(payers, accounts), "calls");
        figures.put("capacity_calls_per_s", capacity).put("goodput_share", 1000.0 * offered / tookMillis / capacity);
    }

    private void agents() {
        LongSupplier backlog = () -> total(census -> census.unacknowledgedFrames() + census.heldFrames());
        AgentsRun run = new AgentsRun(client, settings.vats, backlog, figures, progress);
        double capacity = run.findCapacity();
        beside(() -> run.overload(capacity, settings.length));
        run.checkBooks();
    }

    private void account() {
        Members accounts = Members.create(client, "account", 1, _ -> 0);
        Members payers = Members.create(client, "payer", settings.vats, number -> 1 + number % (kernels - 1));
        progress.accept("warming up");
        var _ = loop(payers, accounts, settings.vats, settings.length);
        beside(() -> figures.put("calls_per_s", loop(payers, accounts, settings.vats, settings.length)));
        var _ = checkBooks(payers, accounts);
    }

    /** One session could not hold a million references, so each kernel's sleepers have their own. */
    private void timers() {
        ClientOptions options = cluster.clientOptions(cluster.regions().getFirst());
        List<Client> clients = IntStream.range(0, kernels)
                .mapToObj(kernel -> Client.connect(options.onKernel(kernel)))
                .toList();
        try {
            timers(clients);
        } finally {
            clients.forEach(Client::abort);
        }
    }

    private void timers(List<Client> clients) {
        long createdMillis = System.currentTimeMillis();
        List<Members> sleepers = atOnce(
                IntStream.range(0, kernels).boxed().toList(),
                kernel -> Members.create(
                        clients.get(kernel),
                        "sleeper-" + kernel,
                        Math.ceilDiv(settings.vats - kernel, kernels),
                        _ -> kernel));
        Members other = Members.create(client, "other", 1, _ -> 0);
        long nowMillis = System.currentTimeMillis();
        // Setting a timer takes less than half as long as creating its vat.
        long dueMillis = nowMillis + (nowMillis - createdMillis) / 2 + 2000;
        var _ = atOnce(sleepers, members -> members.sleep(dueMillis));
        var _ = other.sleep(dueMillis + 100);
        figures.check(System.currentTimeMillis() < dueMillis, "the timers were due before all had been set");
        progress.accept("waiting for the timers");
        sleepUntil(dueMillis);
        beside(this::awaitSteps);
        List<Counts> counts =
                atOnce(sleepers, Members::counts).stream().flatMap(List::stream).toList();
        figures.check(
                counts.stream().allMatch(each -> each.timers() == 1 && each.lastMillis() >= dueMillis),
                "a timer fired early, twice or not at all");
        figures.put("other_timer_late_ms", (double) (lastMillis(other.counts()) - dueMillis - 100))
                .put("all_fired_s", (lastMillis(counts) - dueMillis) / 1000.0);
    }

    /** Returns the calls a second. */
    private double loop(Members payers, Members accounts, int batches, Duration length) {
        long before = sum(accounts.counts(), Counts::deposits);
        long startMillis = System.currentTimeMillis();
        long untilMillis = startMillis + length.toMillis();
        payers.each(batches, batch -> payers.get(batch).loop(accounts.get(batch), untilMillis));
        sleepUntil(untilMillis);
        awaitSteps();
        return 1000.0
                * (sum(accounts.counts(), Counts::deposits) - before)
                / (lastMillis(payers.counts()) - startMillis);
    }

    private long checkBooks(Members payers, Members accounts) {
        List<Counts> counts = payers.counts();
        long sent = sum(counts, Counts::sent);
        figures.checkEqual(sent, sum(counts, Counts::answered), "answers");
        figures.checkEqual(sent, sum(accounts.counts(), Counts::deposits), "deposits");
        return sent;
    }

    private void beside(Runnable work) {
        var times = neighbour.beside(work).getFirst();
        figures.put("neighbour_p50_ms", times.millisAt(50)).put("neighbour_p99_ms", times.millisAt(99));
    }

    private void awaitSteps() {
        var _ = Results.poll(() -> total(Census::continuations), steps -> steps == 0, Results.PATIENCE);
    }

    private long total(ToLongFunction<Census> count) {
        return cluster.censuses().stream().mapToLong(count).sum();
    }

    private static <T, R> List<R> atOnce(List<T> items, Function<T, R> work) {
        return items.stream()
                .map(item -> CompletableFuture.supplyAsync(
                        () -> work.apply(item), Thread.ofPlatform().daemon()::start))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private static long sum(List<Counts> counts, ToLongFunction<Counts> part) {
        return counts.stream().mapToLong(part).sum();
    }

    private static long lastMillis(List<Counts> counts) {
        return counts.stream().mapToLong(Counts::lastMillis).max().orElseThrow();
    }

    private static void sleepUntil(long millis) {
        OpenLoop.sleepUntil(System.nanoTime() + (millis - System.currentTimeMillis()) * 1_000_000);
    }
}
