package dev.vatline.bench.surge;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Finds what a cluster can answer in a second, offers it a multiple of that on a fixed schedule, and then watches it
 * recover. Sources on two nodes call counters on a third, so calls arrive faster than they can run.
 */
public final class SurgeBench {
    /** What to run. The warm-up lasts as long as the surge, and the other phases a sixth of that {@code length}. */
    public record Settings(boolean fromClients, double factor, int replicas, int heapMebibytes, Duration length) {}

    private static final int SOURCE_VATS = 32;
    private static final int SOURCE_CLIENTS = 4;
    private static final int TARGET_KERNEL = 2;
    private static final int VOLLEYS_IN_FLIGHT = 256;
    private static final double CALM_SHARE = 0.25;

    private final Settings settings;
    private final Consumer<String> progress;
    private final List<Gun> guns = new ArrayList<>();

    /** One for each gun, since a client that is slowed blocks its caller. Volleys that are due wait in its queue. */
    private final List<ExecutorService> gunners = new ArrayList<>();

    private final AtomicLong answered = new AtomicLong();
    private long fired;

    private SurgeBench(Settings settings, Consumer<String> progress) {
        this.settings = settings;
        this.progress = progress;
    }

    public static Figures run(Settings settings, List<String> javaOptions, Consumer<String> progress) {
        // A heap that grew only in the surge would make the capacity before it look a third smaller than it is.
        List<String> options = new ArrayList<>(List.of("-Xms" + settings.heapMebibytes + "m"));
        options.addAll(javaOptions);
        ClusterPlan plan = ClusterPlan.of(3)
                .regions(List.of("eu"))
                .replicas(settings.replicas)
                .heapMebibytes(settings.heapMebibytes)
                .javaOptions(options);
        progress.accept("starting " + plan.describe());
        var bench = new SurgeBench(settings, progress);
        List<Client> clients = new ArrayList<>();
        try (LocalCluster cluster = LocalCluster.start(plan)) {
            for (int number = 0; number < (settings.fromClients ? SOURCE_CLIENTS : 1); number++) {
                clients.add(Client.connect(cluster.clientOptions("eu").onKernel(number % TARGET_KERNEL)));
            }
            BENCH.deploy(clients.getFirst());
            bench.arm(clients);
            return Nodes.whileAlive(cluster, clients.getFirst(), () -> bench.measure(cluster));
        } finally {
            bench.gunners.forEach(ExecutorService::shutdownNow);
            clients.forEach(Client::abort);
        }
    }

    private void arm(List<Client> clients) {
        for (int number = 0; number < (settings.fromClients ? SOURCE_CLIENTS : SOURCE_VATS); number++) {
            guns.add(
                    settings.fromClients
                            ? Gun.inClient(clients.get(number), number, TARGET_KERNEL)
                            : Gun.inVat(clients.getFirst(), number, number % TARGET_KERNEL, TARGET_KERNEL));
        }
        clients.forEach(_ -> gunners.add(
                Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory())));
    }

    private Figures measure(LocalCluster cluster) {
        Duration phase = settings.length.dividedBy(6);
        progress.accept("finding the capacity");
        // On few cores the compiler is busy for this long, and a capacity that was taken sooner would be too low.
        saturate(settings.length);
        double capacity = saturate(phase);
        Latencies before = offer(capacity * CALM_SHARE, after(phase));
        awaitAnswers();

        progress.accept("offering %.0f calls a second".formatted(capacity * settings.factor * Gun.VOLLEY_CALLS));
        List<Double> shares = new ArrayList<>();
        for (int part = 0; part < 6; part++) {
            shares.add(answersPerSecond(() -> offer(capacity * settings.factor, after(phase))) / capacity);
            progress.accept("answering %.0f%% of the capacity".formatted(100 * shares.getLast()));
        }
        long backlog = fired - answered.get();

        progress.accept("recovering");
        long startNanos = System.nanoTime();
        BooleanSupplier outOfPatience = after(Results.PATIENCE);
        double draining = answersPerSecond(() -> offer(
                capacity * CALM_SHARE,
                () -> fired - answered.get() <= VOLLEYS_IN_FLIGHT || outOfPatience.getAsBoolean()));
        double recoverySeconds = (System.nanoTime() - startNanos) / 1e9;
        Latencies after = offer(capacity * CALM_SHARE, after(phase));
        awaitAnswers();

        // On a shared machine the two can differ widely, and a share means little unless they agree.
        double capacityAfter = saturate(phase);

        Figures figures = new Figures()
                .put("capacity_calls_per_s", capacity * Gun.VOLLEY_CALLS)
                .put("capacity_after_calls_per_s", capacityAfter * Gun.VOLLEY_CALLS)
                .put(
                        "goodput_share",
                        shares.stream().mapToDouble(share -> share).sum() / shares.size())
                .put("worst_goodput_share", shares.stream().min(Double::compare).orElseThrow())
                .put("backlog_calls", (double) backlog * Gun.VOLLEY_CALLS)
                .put("draining_share", draining / capacity)
                .put("recovery_s", recoverySeconds)
                .put("p99_before_ms", before.millisAt(99))
                .put("p99_after_ms", after.millisAt(99))
                .put("peak_rss_bytes", (double) cluster.nodes().stream()
                        .mapToLong(LocalNode::peakResidentBytes)
                        .max()
                        .orElseThrow());
        long calls = fired * Gun.VOLLEY_CALLS;
        long right = Results.poll(
                () -> guns.stream().mapToLong(gun -> gun.right().getAsLong()).sum(), sum -> sum == calls, phase);
        figures.checkEqual(calls, right, "right answers");
        return figures.put("entries_after", (double) Nodes.checkAtRest(cluster, figures));
    }

    /** Keeps a fixed number of volleys under way, and returns how many were answered in a second. */
    private double saturate(Duration length) {
        Semaphore room = new Semaphore(VOLLEYS_IN_FLIGHT);
        double perSecond = answersPerSecond(() -> {
            long before = answered.get();
            for (BooleanSupplier isOver = after(length); !isOver.getAsBoolean() || answered.get() == before; ) {
                room.acquireUninterruptibly();
                fire(room::release);
            }
        });
        awaitAnswers();
        return perSecond;
    }

    /** The times are recorded as the answers come, which can be after this has returned. */
    private Latencies offer(double volleysPerSecond, BooleanSupplier stop) {
        Latencies latencies = new Latencies();
        OpenLoop.run(
                volleysPerSecond,
                Long.MAX_VALUE,
                stop,
                (_, scheduledNanos) -> fire(() -> latencies.record(System.nanoTime() - scheduledNanos)));
        return latencies;
    }

    private void fire(Runnable then) {
        int number = (int) (fired++ % guns.size());
        gunners.get(number % gunners.size()).execute(() -> {
            var _ = guns.get(number).volley().get().whenComplete((_, _) -> {
                answered.incrementAndGet();
                then.run();
            });
        });
    }

    private double answersPerSecond(Runnable work) {
        long startNanos = System.nanoTime();
        long before = answered.get();
        work.run();
        return (answered.get() - before) * 1e9 / (System.nanoTime() - startNanos);
    }

    private void awaitAnswers() {
        Results.poll(answered::get, count -> count == fired, Results.PATIENCE);
    }

    private static BooleanSupplier after(Duration length) {
        long startNanos = System.nanoTime();
        return () -> System.nanoTime() - startNanos >= length.toNanos();
    }
}
