package dev.vatline.gateway.console;

import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.Census;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.diagnosis.BacklogSites;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.telemetry.CommitBuckets;
import dev.vatline.node.telemetry.Vitals;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the console shows of a cluster. It grows by one short row for each node, and nothing else in it grows. */
public record Overview(
        String cluster,
        int kernels,
        int servingKernels,
        boolean cutOff,
        int problemCount,
        List<String> problems,
        List<String> notices,
        List<Row> nodes,
        List<Queued> backlogs,
        LoadView load) {
    private static final int MAX_LISTED = 50;

    /** One node. Its vitals are null if it did not answer. */
    public record Row(
            String name,
            String region,
            String state,
            int leads,
            int replicas,
            int clients,
            int connections,
            long packets,
            @Nullable Counts vitals,
            Map<String, Long> tables) {}

    /**
     * What a node has done since it started.
     *
     * @param commits how many took about each time, in microseconds
     * @param console the host and port of its own console, or nothing
     */
    public record Counts(
            String version,
            long uptimeMillis,
            long turns,
            long failedTurns,
            long requests,
            Map<Long, Long> commits,
            String console) {}

    /** One connection's backlog. */
    public record Queued(String source, String node, String target, List<String> sites, long bytes, String state) {}

    public static Overview of(AdminReply.Reports reports, BacklogSites sites) {
        ClusterMap map = reports.map();
        Health health = new Health(reports);
        List<String> problems = Stream.concat(health.waitingWork().stream(), health.problems().stream())
                .toList();
        return new Overview(
                map.cluster(),
                map.liveKernels().size(),
                health.censuses().size(),
                health.mayBeCutOff(),
                problems.size(),
                problems.stream().limit(MAX_LISTED).toList(),
                health.notices().stream().limit(MAX_LISTED).toList(),
                map.nodes().stream()
                        .filter(node -> node.standing() != Standing.REMOVED)
                        .map(node -> row(node, health))
                        .toList(),
                reports.nodes().stream()
                        .flatMap(node -> node.backlogs().stream().map(backlog -> queued(map, node, backlog, sites)))
                        .sorted(Comparator.comparingLong(Queued::bytes).reversed())
                        .limit(MAX_LISTED)
                        .toList(),
                LoadView.of(reports, health));
    }

    private static Row row(Member node, Health health) {
        NodeReport report = health.node(node.id());
        if (report == null) {
            return new Row(
                    node.name(),
                    node.region(),
                    health.mayBeCutOff() ? "unreachable" : "down",
                    0,
                    0,
                    0,
                    0,
                    0,
                    null,
                    Map.of());
        }
        List<Census> led = report.replicas().stream()
                .map(ReplicaReport::census)
                .filter(Objects::nonNull)
                .toList();
        Map<String, Long> tables = new LinkedHashMap<>();
        led.forEach(census -> Tables.sizes(census).forEach((table, size) -> tables.merge(table, size, Long::sum)));
        boolean isWell = report.replicas().stream()
                .allMatch(replica -> replica.unreadiness().isEmpty());
        String state = node.standing() == Standing.DRAINING ? "draining" : isWell ? "up" : "troubled";
        return new Row(
                node.name(),
                node.region(),
                state,
                led.size(),
                report.replicas().size(),
                report.clients(),
                report.connections(),
                report.packetsSent(),
                counts(node, report.vitals()),
                tables);
    }

    private static Counts counts(Member node, Vitals vitals) {
        Map<Long, Long> commits = new TreeMap<>();
        for (int bucket = 0; bucket < CommitBuckets.COUNT; bucket++) {
            if (vitals.commitCounts().get(bucket) > 0) {
                commits.put(
                        CommitBuckets.middleMicros(bucket),
                        vitals.commitCounts().get(bucket));
            }
        }
        int port = vitals.usage().webPort();
        return new Counts(
                vitals.version(),
                vitals.uptimeMillis(),
                vitals.turns(),
                vitals.failedTurns(),
                vitals.requests(),
                commits,
                port == 0 ? "" : new Address(node.address().host(), port).toString());
    }

    private static Queued queued(ClusterMap map, NodeReport node, Backlog backlog, BacklogSites sites) {
        return new Queued(
                backlog.source(),
                map.node(node.node()).name(),
                backlog.kernel() == Backlog.ALL_KERNELS ? "any kernel" : ClusterMetadata.show(backlog.kernel()),
                sites.of(backlog),
                backlog.undeliveredBytes(),
                backlog.isCut() ? "cut" : backlog.isPaced() ? "paced" : "");
    }
}
