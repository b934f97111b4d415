package dev.vatline.bench.crowd;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.crowd.Trader.Counts;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Payers in kernel 1 offer the accounts in kernel 0 twice what those can take, through agents in kernel 2. Then they stop. */
final class AgentsRun {
    /** The rate and the backlog are taken over this many parts of the run. */
    private static final int PARTS = 20;

    /** With fewer, the compiler is still busy, and the capacity seems a third smaller than it is. */
    private static final int BURST_PAYMENTS = 40;

    private static final int BURSTS = 5;
    private static final int CALM_PROBES = 20;
    private static final int CALM_BACKLOG = 1_000;
    private static final Duration PROBE_GAP = Duration.ofMillis(100);

    private final Client client;
    private final Figures figures;
    private final Consumer<String> progress;
    private final LongSupplier backlog;
    private final List<Integer> lines;
    private final List<Trader> accounts;
    private final List<Trader> agents;
    private final List<Trader> payers;

    /** @param backlog counts the messages that wait anywhere in the cluster */
    AgentsRun(Client client, int vats, LongSupplier backlog, Figures figures, Consumer<String> progress) {
        this.client = client;
        this.backlog = backlog;
        this.figures = figures;
        this.progress = progress;
        lines = IntStream.range(0, vats).boxed().toList();
        accounts = create("account", 0);
        payers = create("payer", 1);
        agents = create("agent", 2);
        var _ = each(line -> payers.get(line).payTo(agents.get(line)));
        var _ = each(line -> agents.get(line).payTo(accounts.get(line)));
    }

    /** Returns the payments a second, at the best of several bursts. */
    double findCapacity() {
        progress.accept("finding the capacity");
        return IntStream.range(0, BURSTS).mapToDouble(_ -> burst()).max().orElseThrow();
    }

    void overload(double capacity, Duration length) {
        double calmMillis = IntStream.range(0, CALM_PROBES)
                .mapToDouble(_ -> probeMillis())
                .max()
                .orElseThrow();
        progress.accept("offering %.0f calls a second".formatted(2 * capacity));
        long startNanos = offer(2 * capacity, length);
        List<Double> rates = new ArrayList<>();
        List<Long> backlogs = new ArrayList<>();
        OpenLoop.sleepUntil(startNanos);
        for (int part = 1; part <= PARTS; part++) {
            long endNanos = startNanos + length.toNanos() * part / PARTS;
            rates.add(rateOf(() -> OpenLoop.sleepUntil(endNanos)));
            backlogs.add(backlog.getAsLong());
            progress.accept("%.0f calls a second, and %d wait".formatted(rates.getLast(), backlogs.getLast()));
        }
        progress.accept("recovering");
        while (probeMillis() > 2 * calmMillis || backlog.getAsLong() > CALM_BACKLOG) {
            OpenLoop.sleepUntil(System.nanoTime() + PROBE_GAP.toNanos());
        }
        double meanRate = rates.stream().mapToDouble(rate -> rate).sum() / PARTS;
        figures.put("capacity_calls_per_s", capacity)
                .put("goodput_share", meanRate / Math.max(capacity, Collections.max(rates)))
                .put("most_backlog_calls", Collections.max(backlogs))
                .put("recovery_s", (System.nanoTime() - startNanos - length.toNanos()) / 1e9);
    }

    void checkBooks() {
        var _ = each(line -> payers.get(line).balance());
        figures.checkEqual(sum(payers, Counts::sent), sum(accounts, Counts::taken), "payments");
        figures.checkEqual(0, sum(agents, Counts::wrong) + sum(accounts, Counts::wrong), "payments out of order");
    }

    /** Returns when the payers start, by {@link System#nanoTime}. */
    private long offer(double callsPerSecond, Duration length) {
        long periodMillis = Math.max(1, Math.round(1000 * lines.size() / callsPerSecond));
        Duration lead = Duration.ofMillis(1000 + lines.size() / 5);
        long startNanos = System.nanoTime() + lead.toNanos();
        long startMillis = System.currentTimeMillis() + lead.toMillis();
        var _ = each(line -> payers.get(line)
                .offer(
                        startMillis + line * periodMillis / lines.size(),
                        periodMillis,
                        startMillis + length.toMillis()));
        return startNanos;
    }

    private double burst() {
        return rateOf(() -> {
            var _ = each(line -> payers.get(line).burst(BURST_PAYMENTS));
            var _ = each(line -> payers.get(line).balance());
        });
    }

    private double rateOf(Runnable work) {
        long before = finished();
        long startNanos = System.nanoTime();
        work.run();
        return (finished() - before) * 1e9 / (System.nanoTime() - startNanos);
    }

    /** The accounts are not asked, since a question would wait behind their payments. */
    private long finished() {
        return sum(payers, Counts::sent) - backlog.getAsLong();
    }

    /** The time of a call that takes the way of a payment. */
    private double probeMillis() {
        long startNanos = System.nanoTime();
        var _ = client.await(payers.getFirst().balance(), Results.PATIENCE.multipliedBy(4));
        return (System.nanoTime() - startNanos) / 1e6;
    }

    private long sum(List<Trader> traders, ToLongFunction<Counts> part) {
        return Results.each(client, traders, Trader::counts).stream()
                .mapToLong(part)
                .sum();
    }

    private List<Trader> create(String prefix, int kernel) {
        return each(line -> Promise.of(client.create(
                prefix + "-" + line,
                Trader.class,
                BENCH.blueprint(Trader.Saved.class).onKernel(kernel))));
    }

    private <T> List<T> each(Function<Integer, Promise<T>> call) {
        return Results.each(client, lines, call);
    }
}
