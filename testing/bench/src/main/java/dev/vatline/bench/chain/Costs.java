package dev.vatline.bench.chain;

import dev.vatline.bench.chain.Board.Figure;
import dev.vatline.cluster.Inspector;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.ReplicaReport;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** What the nodes spend while a run is measured, by their own reports. One that misses a reading is left out. */
final class Costs {

    private record Readings(NodeReport first, NodeReport last) {
        long millis() {
            return last.vitals().uptimeMillis() - first.vitals().uptimeMillis();
        }
    }

    private final Inspector inspector;
    private final List<CompletableFuture<Health>> readings = new ArrayList<>();

    Costs(Inspector inspector) {
        this.inspector = inspector;
    }

    /** Asks on another thread, so that the schedule of chains has no gap. */
    void read() {
        readings.add(CompletableFuture.supplyAsync(inspector::health, Thread::startVirtualThread));
    }

    /** Nothing, unless this generator made readings and the cluster answered both. The run's verdict needs none. */
    List<Figure> figures(int nodeCount) {
        if (readings.isEmpty()
                || readings.stream()
                        .anyMatch(reading ->
                                reading.handle((_, failure) -> failure != null).join())) {
            return List.of();
        }
        List<Readings> nodes = new ArrayList<>();
        for (int node = 0; node < nodeCount; node++) {
            NodeReport first = readings.getFirst().join().node(node);
            NodeReport last = readings.getLast().join().node(node);
            if (first != null && last != null && new Readings(first, last).millis() > 0) {
                nodes.add(new Readings(first, last));
            }
        }
        if (nodes.isEmpty()) {
            return List.of();
        }
        DoubleSummaryStatistics cpuNanos =
                perSecond(nodes, node -> node.vitals().usage().cpuNanos());
        long residentBytes = nodes.stream()
                .mapToLong(node -> node.last.vitals().usage().residentBytes())
                .max()
                .orElse(0);
        return List.of(
                new Figure("cores_per_node", cpuNanos.getAverage() / 1e9, false),
                new Figure("busiest_node_cores", cpuNanos.getMax() / 1e9, false),
                new Figure("largest_rss_bytes", (double) residentBytes, false),
                new Figure(
                        "paused_ms_per_s",
                        mean(nodes, node -> node.vitals().usage().pauseMillis()),
                        false),
                new Figure("commits_per_call", mean(nodes, node -> sum(node, ReplicaReport::commits)), true),
                new Figure("syncs_per_call", mean(nodes, node -> sum(node, ReplicaReport::syncs)), true),
                new Figure("packets_per_call", mean(nodes, NodeReport::packetsSent), true),
                new Figure(
                        "sent_bytes_per_call", mean(nodes, node -> node.vitals().bytesSent()), true),
                new Figure(
                        "allocated_bytes_per_call",
                        mean(nodes, node -> node.vitals().usage().allocatedBytes()),
                        true));
    }

    private static double mean(List<Readings> nodes, ToLongFunction<NodeReport> counter) {
        return perSecond(nodes, counter).getAverage();
    }

    private static DoubleSummaryStatistics perSecond(List<Readings> nodes, ToLongFunction<NodeReport> counter) {
        return nodes.stream()
                .mapToDouble(node ->
                        (counter.applyAsLong(node.last) - counter.applyAsLong(node.first)) * 1e3 / node.millis())
                .summaryStatistics();
    }

    private static long sum(NodeReport node, ToLongFunction<ReplicaReport> counter) {
        return node.replicas().stream().mapToLong(counter).sum();
    }
}
