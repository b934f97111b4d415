package dev.vatline.bench.fault;

import dev.vatline.cluster.Inspector;
import dev.vatline.node.admin.Health;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Sees when the busiest account's kernel serves on another node than the victim. It asks for the status five times a
 * second until then. A silent node holds each answer up for two seconds, so the questions overlap, and an answer counts
 * for the time when it was asked.
 */
final class LeadWatch implements AutoCloseable {
    private static final long GAP_MILLIS = 200;

    private final Inspector witness;
    private final int victim;
    private final long startNanos = System.nanoTime();
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
    private final ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor();
    private double movedSeconds = Double.POSITIVE_INFINITY;

    LeadWatch(Inspector witness, int victim) {
        this.witness = witness;
        this.victim = victim;
        var _ = clock.scheduleWithFixedDelay(
                () -> askers.execute(this::look), GAP_MILLIS, GAP_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** From the start of the watch. Infinite if the lead has stayed. */
    synchronized double movedSeconds() {
        return movedSeconds;
    }

    /** Waits for the answers that are on their way. */
    @Override
    public void close() {
        clock.close();
        askers.close();
    }

    private void look() {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        if (seconds < movedSeconds()) {
            witness.look().ifPresent(health -> note(health, seconds));
        }
    }

    private synchronized void note(Health health, double seconds) {
        Health.Lead lead = health.lead(Cast.HOT_KERNEL);
        if (lead != null && lead.node() != victim) {
            movedSeconds = Math.min(movedSeconds, seconds);
        }
    }
}
