package dev.vatline.simulator.random;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** The sum of many runs. It is the same however many threads made it. */
public final class Tally {
    private static final int MOST_LISTED = 100;

    private final Map<String, Verdict> examples = new HashMap<>();
    private final TreeSet<Long> failedSeeds = new TreeSet<>();
    private long runs;
    private long deliveries;
    private long faults;
    private long restores;
    private long failures;

    private Tally() {}

    /** Runs consecutive seeds, each in one thread, and shows {@code progress} the tally after each. */
    public static Tally of(
            long firstSeed, int count, int threads, LongFunction<Verdict> run, Consumer<Tally> progress) {
        Tally tally = new Tally();
        AtomicLong next = new AtomicLong();
        Runnable worker = () -> {
            for (long index = next.getAndIncrement(); index < count; index = next.getAndIncrement()) {
                tally.add(run.apply(firstSeed + index), progress);
            }
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            Stream.generate(() -> CompletableFuture.runAsync(worker, pool))
                    .limit(threads)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return tally;
    }

    private synchronized void add(Verdict verdict, Consumer<Tally> progress) {
        runs++;
        deliveries += verdict.deliveries();
        faults += verdict.faults();
        restores += verdict.isRestored() ? 1 : 0;
        if (verdict.failed()) {
            failures++;
            failedSeeds.add(seedOf(verdict));
            if (failedSeeds.size() > MOST_LISTED) {
                failedSeeds.removeLast();
            }
            examples.merge(verdict.symptom(), verdict, (one, other) -> seedOf(one) < seedOf(other) ? one : other);
            examples.values().removeIf(example -> !failedSeeds.contains(seedOf(example)));
        }
        progress.accept(this);
    }

    public long runs() {
        return runs;
    }

    public long deliveries() {
        return deliveries;
    }

    public long faults() {
        return faults;
    }

    /** How many runs were also played on from a backup. */
    public long restores() {
        return restores;
    }

    /** How many runs failed. */
    public long failures() {
        return failures;
    }

    /** The lowest hundred. */
    public List<Long> failedSeeds() {
        return List.copyOf(failedSeeds);
    }

    /** Among those, the first to fail in each way. */
    public List<Verdict> examples() {
        return examples.values().stream()
                .sorted(Comparator.comparingLong(Tally::seedOf))
                .toList();
    }

    @Override
    public String toString() {
        return "%,d runs, %,d deliveries, %,d faults, %,d violations".formatted(runs, deliveries, faults, failures);
    }

    private static long seedOf(Verdict verdict) {
        return verdict.setting().seed();
    }
}
