package dev.vatline.bench.chaos.fault;

import dev.vatline.bench.chaos.load.ChainTimes;
import dev.vatline.cluster.LocalCluster;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Applies one fault at a time, and lets the cluster recover in full between them, as three replicas require. */
public final class Nemesis {
    /**
     * What one fault cost.
     *
     * @param recoveryMillis from its end until every replica had caught up and leadership was even again
     * @param worstOverFloorMillis of the chains that were under way between its start and that recovery
     */
    public record Outcome(String form, long heldMillis, long recoveryMillis, double worstOverFloorMillis) {}

    private static final Duration RECOVERY_PATIENCE = Duration.ofSeconds(60);
    private static final long CALM_MILLIS = 500;
    private static final long POLL_MILLIS = 20;

    private final LocalCluster cluster;
    private final ChainTimes times;
    private final RandomGenerator random;
    private final Consumer<String> progress;

    public Nemesis(LocalCluster cluster, ChainTimes times, RandomGenerator random, Consumer<String> progress) {
        this.cluster = cluster;
        this.times = times;
        this.random = random;
        this.progress = progress;
    }

    /** Throws if the cluster does not recover, or a node ends that was not told to. */
    public Outcome apply(Fault fault, Duration longest) throws InterruptedException {
        fault.prelude().run();
        Thread.sleep(random.nextLong(CALM_MILLIS, 3 * CALM_MILLIS));
        long heldMillis = random.nextLong(longest.toMillis() / 8, longest.toMillis() + 1);
        progress.accept("%s (%s) for %d ms".formatted(fault.form(), fault.victim(), heldMillis));
        long beginNanos = System.nanoTime();
        fault.begin().run();
        Thread.sleep(heldMillis);
        long endNanos = System.nanoTime();
        fault.end().run();
        cluster.awaitHealthy(RECOVERY_PATIENCE);
        long recoveredNanos = System.nanoTime();
        while (!times.haveEnded(recoveredNanos)) {
            if (System.nanoTime() - recoveredNanos > RECOVERY_PATIENCE.toNanos()) {
                throw new IllegalStateException("the cluster says that it is healthy, but some chains do not end");
            }
            Thread.sleep(POLL_MILLIS);
        }
        var outcome = new Outcome(
                fault.form(),
                heldMillis,
                Duration.ofNanos(recoveredNanos - endNanos).toMillis(),
                times.worstOverFloorMillis(beginNanos, recoveredNanos));
        progress.accept("  worst chain %.0f ms over its floor; whole again %d ms after the fault"
                .formatted(outcome.worstOverFloorMillis, outcome.recoveryMillis));
        return outcome;
    }
}
