package dev.vatline.cli.web;

import dev.vatline.base.Versions;
import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.VatLoad;
import dev.vatline.kernel.Workload;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.ClockReport;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.admin.VersionReport;
import dev.vatline.node.load.Activity;
import dev.vatline.node.load.DiskReport;
import dev.vatline.node.metadata.Placement;
import dev.vatline.node.telemetry.CertificateExpiry;
import dev.vatline.node.telemetry.CommitBuckets;
import dev.vatline.node.telemetry.TrustReport;
import dev.vatline.node.telemetry.Usage;
import dev.vatline.node.telemetry.Vitals;
import dev.vatline.platform.Address;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.platform.wire.ClusterMap.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reports from a cluster that is too large to run in a test. Two nodes are down, and one vat's name is markup. */
final class MadeUpCluster {
    private static final int NODES = 600;
    private static final int REGION_NODES = 200;
    private static final Set<Integer> DOWN = Set.of(77, 431);

    private MadeUpCluster() {}

    /** Node {@code n} runs {@code n} turns a second. */
    static AdminReply.Reports after(long seconds) {
        List<Member> nodes = IntStream.range(0, NODES)
                .mapToObj(id -> new Member(
                        id,
                        region(id) + "-" + (id % REGION_NODES + 1),
                        region(id),
                        new Address("localhost", 1 + id),
                        Standing.ACTIVE))
                .toList();
        List<ReplicaSet> seats = IntStream.range(0, NODES)
                .mapToObj(id ->
                        new ReplicaSet(id, region(id), List.of(id, neighbour(id, 1), neighbour(id, 2)), List.of()))
                .toList();
        return new AdminReply.Reports(
                new ClusterMap("made-up", 1, NODES, nodes, seats),
                seats.getFirst(),
                Placement.REGION,
                IntStream.range(0, NODES)
                        .filter(id -> !DOWN.contains(id))
                        .mapToObj(id -> report(id, seconds))
                        .toList(),
                Versions.V5,
                Optional.empty(),
                Optional.empty());
    }

    static AdminReply.Reports withoutAsia(long seconds) {
        AdminReply.Reports all = after(seconds);
        return new AdminReply.Reports(
                all.map(),
                all.keepers(),
                all.placement(),
                all.nodes().stream()
                        .filter(node -> !region(node.node()).equals("asia"))
                        .toList(),
                all.clusterVersion(),
                all.replication(),
                all.paused());
    }

    private static NodeReport report(int id, long seconds) {
        List<Long> commits = new ArrayList<>(Collections.nCopies(CommitBuckets.COUNT, 0L));
        commits.set(CommitBuckets.of(82_000), 100 * seconds);
        Census census = new Census(id, 3, 90L * id, 40, 30, 20, 500, 0, 0, 12, 7, 9, 0, 0, 0, 0);
        List<Backlog> backlogs = IntStream.range(0, 5)
                .mapToObj(rank -> new Backlog(
                        id == NODES - 1 ? "<img src=x onerror=alert(1)>" : "vat-" + id,
                        rank,
                        (long) id << (16 - rank),
                        rank == 0,
                        false))
                .toList();
        return new NodeReport(
                id,
                1,
                true,
                3,
                40,
                900 * seconds,
                List.of(replica(id, census), replica(neighbour(id, -1), null), replica(neighbour(id, -2), null)),
                backlogs,
                List.of(),
                new Vitals(
                        id < REGION_NODES ? "1.1" : "1.0",
                        1_000 * seconds,
                        id * seconds,
                        0,
                        seconds,
                        commits,
                        0,
                        List.of(),
                        0,
                        0,
                        0,
                        new Usage(
                                0,
                                0,
                                0,
                                0,
                                0,
                                List.of(new CertificateExpiry("node", 0, leftMillis(id))),
                                TrustReport.NONE)),
                DiskReport.NONE,
                new ClockReport(true, false, 0, List.of()),
                new Activity(List.of(workload(id)), List.of()),
                new VersionReport(Versions.V5, Versions.V5),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    /** The first node's certificate has expired, and the second's soon will. */
    private static long leftMillis(int node) {
        return Duration.ofDays(30L * node - 1).toMillis();
    }

    private static Workload workload(int kernel) {
        VatLoad vat = new VatLoad(kernel, "<b>vat-" + kernel, 10L * (NODES - kernel), 1_000_000L * kernel, 1000);
        return new Workload(
                kernel,
                List.of(vat),
                kernel == 599 ? List.of(new Workload.Inbox(vat, 917)) : List.of(),
                List.of(),
                false,
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    private static ReplicaReport replica(int kernel, @Nullable Census census) {
        return new ReplicaReport(
                kernel,
                census == null ? Role.FOLLOWER : Role.LEADER,
                census != null,
                true,
                false,
                1,
                "",
                List.of(),
                List.of(),
                1,
                1,
                1,
                1,
                census,
                Optional.empty(),
                Optional.empty());
    }

    private static int neighbour(int id, int distance) {
        return id / REGION_NODES * REGION_NODES + Math.floorMod(id + distance, REGION_NODES);
    }

    private static String region(int id) {
        return List.of("eu", "us", "asia").get(id / REGION_NODES);
    }
}
