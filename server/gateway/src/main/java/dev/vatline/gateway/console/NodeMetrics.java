package dev.vatline.gateway.console;

import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Workload;
import dev.vatline.kernel.turn.Lag;
import dev.vatline.kernel.turn.Unanswered;
import dev.vatline.node.admin.ClockReport;
import dev.vatline.node.admin.EarlyPacketCounts;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.load.DiskReport;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.telemetry.CommitBuckets;
import dev.vatline.node.telemetry.MethodTime;
import dev.vatline.node.telemetry.Usage;
import dev.vatline.node.telemetry.Vitals;
import dev.vatline.platform.wire.ClusterMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A node's report as metrics. The number of series depends on its replicas, and never on its vats or clients. */
final class NodeMetrics {
    static final int NAMED_BACKLOGS = 10;

    /** Anything smaller is ordinary traffic, and would make new series at every scrape. */
    static final long NAMED_BACKLOG_BYTES = 1 << 20;

    private NodeMetrics() {}

    /** @param mayName whether the reader may know of a vat or a session */
    static void write(NodeReport report, Predicate<String> mayName, Exposition out) {
        writeWork(report.vitals(), out);
        out.gauge("vatline_clients", "Clients that are attached to this node's kernels.")
                .add(report.clients());
        out.gauge("vatline_peer_connections", "Connections to other nodes.").add(report.connections());
        out.counter("vatline_peer_packets_sent_total", "Packets sent to other nodes.")
                .add(report.packetsSent());
        out.counter("vatline_peer_sent_bytes_total", "Bytes sent to other nodes, before TLS.")
                .add(report.vitals().bytesSent());
        writeUsage(report.vitals().usage(), out);
        out.gauge("vatline_map_version", "The version of the cluster's map that this node has.")
                .add(report.mapVersion());
        writeDisk(report.disk(), out);
        writeClock(report.clock(), out);
        out.gauge("vatline_backup_age_seconds", "Since the last cut in the archive, or NaN with no archive.");
        report.archive().ifPresentOrElse(archive -> out.addSeconds(archive.ageMillis() * 1000), out::addNoValue);
        writeReplicas(report.replicas(), out);
        writeEarlyPackets(report.replicas(), out);
        writeTables(report.replicas(), out);
        writeUnanswered(report.activity().kernels(), out);
        writeLinkWaits(report.activity().kernels(), out);
        writeLags(report.activity().kernels(), out);
        writeBacklogs(report.backlogs(), mayName, out);
    }

    /** Only the map's own replicas list the kernels, so the series do not grow with the square of the cluster. */
    static void writeMap(NodeReport report, ClusterMap map, Exposition out) {
        if (report.replicas().stream().anyMatch(replica -> replica.group() == ClusterMetadata.KEEPERS)) {
            out.gauge("vatline_map_kernel", "A kernel that should be serving, by the cluster's map.");
            map.liveKernels().forEach(seat -> out.add(1, "kernel", Integer.toString(seat.kernel())));
        }
    }

    static void writeMethods(List<MethodTime> methods, Exposition out) {
        out.histogram("vatline_method_duration_seconds", "From the start of a method's turn to its commit.");
        methods.forEach(it -> out.addHistogram(
                CommitBuckets.COARSE_BOUNDS_MICROS,
                it.counts(),
                it.micros(),
                "program",
                it.program(),
                "method",
                it.method()));
        out.counter("vatline_method_run_seconds_total", "How long a method's turns have held their kernels.");
        methods.forEach(it -> out.addSeconds(it.ranNanos() / 1000, "program", it.program(), "method", it.method()));
    }

    private static void writeWork(Vitals vitals, Exposition out) {
        out.counter("vatline_turns_total", "Calls and continuations that have run and committed.")
                .add(vitals.turns());
        out.counter("vatline_failed_turns_total", "Turns that ended in a failure.")
                .add(vitals.failedTurns());
        out.counter("vatline_client_requests_total", "Clients' requests that sent one or more calls.")
                .add(vitals.requests());
        out.histogram("vatline_commit_duration_seconds", "From sealing a batch until most replicas have synced it.")
                .addHistogram(
                        CommitBuckets.COARSE_BOUNDS_MICROS,
                        CommitBuckets.coarsen(vitals.commitCounts()),
                        vitals.commitMicros());
        out.counter("vatline_spans_total", "Spans recorded.").add(vitals.spans());
        out.counter("vatline_spans_skipped_total", "Sampled turns that came too fast to be recorded.")
                .add(vitals.skippedSpans());
    }

    private static void writeUsage(Usage usage, Exposition out) {
        out.counter("vatline_cpu_seconds_total", "Processor time of the node's process.")
                .addSeconds(usage.cpuNanos() / 1000);
        out.counter("vatline_collector_pause_seconds_total", "Time for which the collector stopped the node.")
                .addSeconds(usage.pauseMillis() * 1000);
        out.counter("vatline_allocated_bytes_total", "Bytes allocated on the heap.")
                .add(usage.allocatedBytes());
        out.gauge("vatline_resident_bytes", "The process's resident memory.").add(usage.residentBytes());
    }

    private static void writeDisk(DiskReport disk, Exposition out) {
        if (disk.isKnown()) {
            out.gauge("vatline_disk_free_bytes", "What is free on the data folder's volume.")
                    .add(disk.freeBytes());
            out.gauge("vatline_disk_size_bytes", "The size of the data folder's volume.")
                    .add(disk.totalBytes());
            out.gauge("vatline_replica_disk_bytes", "The size of all its files.");
            disk.replicas().forEach(stored -> out.add(stored.bytes(), "kernel", kernel(stored.group())));
        }
    }

    private static void writeClock(ClockReport clock, Exposition out) {
        out.gauge("vatline_clock_agreed", "Whether a majority of clocks have told this node the time.")
                .add(clock.isAgreed() ? 1 : 0);
        out.gauge("vatline_clock_error_seconds", "How far this machine's clock is ahead of the cluster's time.")
                .addSeconds(clock.errorMillis() * 1000);
        out.gauge("vatline_kernel_time_ahead_seconds", "How far a kernel's time is ahead of the cluster's.");
        clock.kernels()
                .forEach(time -> out.addSeconds(time.aheadMillis() * 1000, "kernel", Integer.toString(time.kernel())));
    }

    private static void writeReplicas(List<ReplicaReport> replicas, Exposition out) {
        out.gauge("vatline_replica_role", "The role that a replica has now.");
        replicas.forEach(replica -> out.add(1, "kernel", kernel(replica.group()), "role", replica.roleName()));
        each(
                replicas,
                replica -> replica.isServing() ? 1 : 0,
                out.gauge("vatline_replica_serving", "Whether it leads and is running."));
        each(replicas, ReplicaReport::term, out.gauge("vatline_replica_term", "Grows with each election."));
        each(
                replicas,
                ReplicaReport::commitIndex,
                out.gauge("vatline_replica_commit_index", "The last entry that it knows to be committed."));
        each(
                replicas,
                replica -> replica.lagging().size(),
                out.gauge("vatline_replica_lagging_followers", "Followers that are behind or silent."));
        each(replicas, ReplicaReport::logBytes, out.gauge("vatline_replica_log_bytes", "The size of its log files."));
        each(replicas, ReplicaReport::syncs, out.counter("vatline_replica_syncs_total", "Syncs of its log."));
    }

    private static void writeEarlyPackets(List<ReplicaReport> replicas, Exposition out) {
        out.counter("vatline_run_ahead_packets_total", "Packets between neighbours that went early, or why not.");
        for (ReplicaReport replica : replicas) {
            replica.earlyPackets().ifPresent(counts -> {
                for (EarlyPacketCounts.Outcome outcome : EarlyPacketCounts.Outcome.values()) {
                    String name = outcome.name().toLowerCase(Locale.ROOT);
                    out.add(counts.of(outcome), "kernel", kernel(replica.group()), "outcome", name);
                }
            });
        }
    }

    private static void writeTables(List<ReplicaReport> replicas, Exposition out) {
        Map<String, Census> censuses = new LinkedHashMap<>();
        for (ReplicaReport replica : replicas) {
            if (replica.census() != null) {
                censuses.put(kernel(replica.group()), replica.census());
            }
        }
        out.gauge("vatline_table_entries", "Entries in each table of a kernel that this node leads.");
        censuses.forEach((kernel, census) ->
                Tables.sizes(census).forEach((table, size) -> out.add(size, "kernel", kernel, "table", table)));
        out.counter("vatline_link_anomalies_total", "Frames that named something that does not exist.");
        censuses.forEach((kernel, census) -> out.add(census.anomalies(), "kernel", kernel));
    }

    private static void writeBacklogs(List<Backlog> backlogs, Predicate<String> mayName, Exposition out) {
        out.gauge("vatline_largest_backlog_bytes", "The most that any one connection has sent and not had delivered.")
                .add(backlogs.stream()
                        .mapToLong(Backlog::undeliveredBytes)
                        .max()
                        .orElse(0));
        out.gauge(
                        "vatline_overloaded_connections",
                        "Of each kernel's five largest backlogs, those that are slowed or cut.")
                .add(backlogs.stream().filter(Backlog::isPaced).count(), "state", "paced")
                .add(backlogs.stream().filter(Backlog::isCut).count(), "state", "cut");
        out.gauge("vatline_backlog_bytes", "The ten largest backlogs of 1 MiB or more.");
        // Two sessions can have one name, and a series must appear only once.
        Map<List<String>, Long> named = new LinkedHashMap<>();
        backlogs.stream()
                .filter(backlog -> backlog.undeliveredBytes() >= NAMED_BACKLOG_BYTES && mayName.test(backlog.source()))
                .sorted(Comparator.comparingLong(Backlog::undeliveredBytes).reversed())
                .limit(NAMED_BACKLOGS)
                .forEach(backlog -> named.merge(
                        List.of(
                                backlog.source(),
                                backlog.kernel() == Backlog.ALL_KERNELS ? "any" : Integer.toString(backlog.kernel())),
                        backlog.undeliveredBytes(),
                        Long::sum));
        named.forEach((ends, bytes) -> out.add(bytes, "source", ends.getFirst(), "to_kernel", ends.getLast()));
    }

    private static void writeLinkWaits(List<Workload> kernels, Exposition out) {
        out.gauge("vatline_link_wait_seconds", "How long a kernel's oldest message to another kernel has waited.");
        eachWait(kernels, Workload.LinkWait::millis, out);
        out.gauge(
                "vatline_link_crowded_seconds", "How long a link to another kernel has been slowing a kernel's vats.");
        eachWait(kernels, Workload.LinkWait::crowdedMillis, out);
    }

    private static void eachWait(List<Workload> kernels, ToLongFunction<Workload.LinkWait> millis, Exposition out) {
        for (Workload kernel : kernels) {
            long micros = 1000 * kernel.longestWait().stream().mapToLong(millis).sum();
            out.addSeconds(micros, "kernel", kernel(kernel.kernel()));
        }
    }

    private static void writeLags(List<Workload> kernels, Exposition out) {
        out.gauge("vatline_topic_lag_entries", "Entries of a topic that a subscriber has not acknowledged.");
        eachLag(kernels, (lag, labels) -> out.add(lag.entries(), labels));
        out.gauge("vatline_topic_lag_seconds", "The age of the oldest of those entries, or NaN with no topic.");
        eachLag(kernels, (lag, labels) -> out.addSeconds(lag.ageMillis() * 1000, labels));
        if (kernels.stream().allMatch(kernel -> kernel.lags().isEmpty())) {
            out.addNoValue();
        }
    }

    private static void eachLag(List<Workload> kernels, BiConsumer<Lag, String[]> action) {
        for (Workload kernel : kernels) {
            for (Lag lag : kernel.lags().orElse(List.of())) {
                action.accept(lag, new String[] {
                    "kernel", kernel(kernel.kernel()), "topic", lag.topic(), "subscriber", lag.subscriber()
                });
            }
        }
    }

    private static void writeUnanswered(List<Workload> kernels, Exposition out) {
        out.gauge(
                "vatline_unanswered_call_age_seconds",
                "How long the oldest call has waited for a client's or a service's answer.");
        for (Workload kernel : kernels) {
            long ageMillis = kernel.unanswered().stream()
                    .mapToLong(Unanswered::ageMillis)
                    .max()
                    .orElse(0);
            out.addSeconds(ageMillis * 1000, "kernel", Integer.toString(kernel.kernel()));
        }
    }

    private static void each(List<ReplicaReport> replicas, ToLongFunction<ReplicaReport> value, Exposition out) {
        replicas.forEach(replica -> out.add(value.applyAsLong(replica), "kernel", kernel(replica.group())));
    }

    private static String kernel(int group) {
        return group == ClusterMetadata.KEEPERS ? "map" : Integer.toString(group);
    }
}
