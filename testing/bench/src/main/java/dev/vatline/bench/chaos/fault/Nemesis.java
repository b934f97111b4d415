package dev.vatline.bench.chaos.fault;

import dev.vatline.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Applies a fault, or several that overlap, and lets the cluster recover in full before the next. */
public final class Nemesis {
    /**
     * When a bout of faults began, ended, and had been recovered from.
     *
     * @param recoveredNanos when every replica had caught up and leadership was even again
     */
    public record Bout(long beginNanos, long endNanos, long recoveredNanos) {}

    public static final Duration RECOVERY_PATIENCE = Duration.ofSeconds(60);

    private static final long CALM_MILLIS = 500;

    private final LocalCluster cluster;
    private final RandomGenerator random;
    private final Consumer<String> progress;

    public Nemesis(LocalCluster cluster, RandomGenerator random, Consumer<String> progress) {
        this.cluster = cluster;
        this.random = random;
        this.progress = progress;
    }

    /** Throws if the cluster does not recover, or a node ends that was not told to. */
    public Bout apply(List<Fault> faults, Duration longest) throws InterruptedException {
        faults.forEach(fault -> fault.prelude().run());
        Thread.sleep(random.nextLong(CALM_MILLIS, 3 * CALM_MILLIS));
        long heldMillis = random.nextLong(longest.toMillis() / 8, longest.toMillis() + 1);
        long beginNanos = System.nanoTime();
        stagger(faults, longest, fault -> {
            progress.accept("%s (%s) for %s%d ms"
                    .formatted(fault.form(), fault.victim(), faults.size() > 1 ? "at least " : "", heldMillis));
            fault.begin().run();
        });
        Thread.sleep(heldMillis);
        List<Fault> ending = new ArrayList<>(faults);
        Collections.shuffle(ending, random);
        long[] endNanos = new long[1];
        stagger(ending, longest, fault -> {
            endNanos[0] = System.nanoTime();
            fault.end().run();
        });
        cluster.awaitHealthy(RECOVERY_PATIENCE);
        return new Bout(beginNanos, endNanos[0], System.nanoTime());
    }

    /** The gaps let a fault strike while the cluster is still reacting to the last one. */
    private void stagger(List<Fault> faults, Duration longest, Consumer<Fault> action) throws InterruptedException {
        action.accept(faults.getFirst());
        for (Fault fault : faults.subList(1, faults.size())) {
            Thread.sleep(random.nextLong(longest.toMillis() / 4 + 1));
            action.accept(fault);
        }
    }
}
