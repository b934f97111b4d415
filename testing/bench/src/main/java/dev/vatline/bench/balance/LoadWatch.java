package dev.vatline.bench.balance;

import dev.vatline.api.Directory;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.kernel.VatLoad;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.telemetry.Vitals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Reads how much each node does, and which kernel each vat is in. It goes by the nodes' turns and processor time and by the
 * directory, and not by the measurements that the cluster itself acts on.
 */
final class LoadWatch {
    private static final int PAGE = 1000;

    /** One figure of each node, for one second. */
    record Rates(double busiest, double mean) {
        double unevenness() {
            return busiest / mean;
        }
    }

    /** What the nodes did between two readings. The turns leave out the calls to the one vat that has the most. */
    record Period(long startNanos, Rates turns, Rates cpuNanos) {}

    private record Reading(long nanos, Map<Integer, Vitals> nodes, int hotNode, double hotCallsPerSecond) {}

    private final LocalCluster cluster;
    private final Client client;
    private final List<Reading> readings = new ArrayList<>();
    private final Map<String, Integer> kernels = new HashMap<>();
    private long vatsMoved;

    LoadWatch(LocalCluster cluster, Client client) {
        this.cluster = cluster;
        this.client = client;
    }

    void read() {
        Health health = cluster.health();
        Map<Integer, Vitals> nodes = new HashMap<>();
        int hotNode = 0;
        double hotCalls = 0;
        for (int node = 0; node < cluster.nodes().size(); node++) {
            NodeReport report = health.node(node);
            if (report != null) {
                nodes.put(node, report.vitals());
                for (VatLoad vat : report.activity().kernels().stream()
                        .flatMap(kernel -> kernel.busiest().stream())
                        .toList()) {
                    hotNode = vat.callsPerSecond() > hotCalls ? node : hotNode;
                    hotCalls = Math.max(hotCalls, vat.callsPerSecond());
                }
            }
        }
        readings.add(new Reading(System.nanoTime(), nodes, hotNode, hotCalls));
        List<Directory.Entry> page;
        String after = "";
        do {
            page = client.await(client.list("", after, PAGE), Results.PATIENCE);
            for (Directory.Entry vat : page) {
                Integer before = kernels.put(vat.name(), vat.kernel());
                vatsMoved += before == null || before == vat.kernel() ? 0 : 1;
                after = vat.name();
            }
        } while (page.size() == PAGE);
    }

    /** From the reading that many before the last, or the first if there are fewer. */
    Period last(int gaps) {
        Reading from = readings.get(Math.max(0, readings.size() - 1 - gaps));
        return new Period(
                from.nanos,
                rates(from, Vitals::turns, readings.getLast().hotCallsPerSecond),
                rates(from, vitals -> vitals.usage().cpuNanos(), 0));
    }

    /** A vat that moves twice between two readings counts once. */
    long vatsMoved() {
        return vatsMoved;
    }

    /** A node that missed a reading counts as idle. */
    private Rates rates(Reading from, ToLongFunction<Vitals> counter, double hotVatsPart) {
        Reading to = readings.getLast();
        double[] perSecond = new double[cluster.nodes().size()];
        to.nodes.forEach((node, last) -> {
            Vitals first = from.nodes.getOrDefault(node, last);
            perSecond[node] = (counter.applyAsLong(last) - counter.applyAsLong(first)) * 1e9 / (to.nanos - from.nanos);
        });
        perSecond[to.hotNode] -= hotVatsPart;
        var all = Arrays.stream(perSecond).summaryStatistics();
        return new Rates(all.getMax(), all.getAverage());
    }
}
