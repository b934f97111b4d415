package dev.vatline.bench.recover;

import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Terms;
import dev.vatline.cluster.Inspector;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.NodeReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Asks for the cluster's status a few times a second, and keeps what it says of one node and of the kernels' terms. */
final class NodeWatch implements AutoCloseable {
    private static final long GAP_NANOS = 250_000_000;

    /**
     * @param turns by all of the node's processes since the watch began
     * @param isReady whether all its replicas take their part in commits
     * @param isLeading whether it also leads what the map prefers it to
     */
    private record Reading(long nanos, long turns, boolean isReady, boolean isLeading) {}

    private final int node;
    private final Inspector inspector;
    private final List<Reading> readings = new ArrayList<>();
    private final Terms terms = new Terms();
    private volatile boolean isClosed;
    private long turns;
    private long reportedTurns;

    NodeWatch(LocalCluster cluster, LocalNode watched) {
        node = cluster.nodes().indexOf(watched);
        inspector = new Inspector(cluster.operatorOptions());
        Thread.ofPlatform().name("node-watch").daemon().start(this::watch);
    }

    /** Between the readings that are nearest to these times. */
    synchronized double turnsPerSecond(long fromNanos, long toNanos) {
        int first = Math.min(indexAt(fromNanos), readings.size() - 2);
        Reading from = readings.get(first);
        Reading to = readings.get(Math.clamp(indexAt(toNanos) - 1, first + 1, readings.size() - 1));
        return (to.turns - from.turns) * 1e9 / (to.nanos - from.nanos);
    }

    OptionalLong readySince(long nanos) {
        return first(Reading::isReady, nanos);
    }

    OptionalLong leadingSince(long nanos) {
        return first(Reading::isLeading, nanos);
    }

    private synchronized OptionalLong first(Predicate<Reading> holds, long nanos) {
        return readings.stream()
                .skip(indexAt(nanos))
                .filter(holds)
                .mapToLong(Reading::nanos)
                .findFirst();
    }

    long elections() {
        return terms.elections();
    }

    @Override
    public void close() {
        isClosed = true;
        inspector.close();
    }

    private void watch() {
        while (!isClosed) {
            long askedNanos = System.nanoTime();
            var _ = inspector.await(Duration.ZERO, health -> {
                note(health);
                return List.of();
            });
            OpenLoop.sleepUntil(askedNanos + GAP_NANOS);
        }
    }

    private synchronized void note(Health health) {
        terms.note(health);
        NodeReport report = health.node(node);
        if (report != null) {
            long reported = report.vitals().turns();
            // A new process counts from zero.
            turns += reported < reportedTurns ? reported : reported - reportedTurns;
            reportedTurns = reported;
            boolean isReady = !report.replicas().isEmpty()
                    && report.replicas().stream()
                            .allMatch(replica -> replica.unreadiness().isEmpty());
            readings.add(new Reading(System.nanoTime(), turns, isReady, isReady && health.isEven()));
        }
    }

    /** Of the first reading that came then or later. */
    private int indexAt(long nanos) {
        return (int)
                readings.stream().filter(reading -> reading.nanos - nanos < 0).count();
    }
}
