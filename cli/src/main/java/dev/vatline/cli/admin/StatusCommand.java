package dev.vatline.cli.admin;

import dev.vatline.cli.Json;
import dev.vatline.kernel.Backlog;
import dev.vatline.kernel.Census;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.DeadLinks;
import dev.vatline.node.admin.Health;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.diagnosis.BacklogSites;
import dev.vatline.node.diagnosis.Incidents;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Labels;
import dev.vatline.platform.wire.ClusterMap;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code vatline status}. */
@Command(
        name = "status",
        description = "Show the nodes, each kernel's leader and tables, and all that is wrong.",
        exitCodeList = {
            "0:Nothing is wrong. Three replicas can spare any one node, and six any two.",
            "1:A kernel has no leader, or the cluster cannot be reached.",
            Diagnosis.MISUSED,
            "3:Every kernel is serving, but something needs attention or is still under way."
        })
public final class StatusCommand implements Callable<Integer> {
    private static final int MOST_ROWS = 40;

    record NodeRow(
            String name,
            String region,
            String zone,
            String address,
            String state,
            long leads,
            @Nullable NodeReport report) {}

    record KernelRow(
            int kernel,
            String region,
            boolean retired,
            @Nullable String leader,
            @Nullable Integer term,
            List<String> replicas,
            @Nullable Census census) {}

    record Status(
            String cluster,
            long mapVersion,
            int clusterVersion,
            boolean serving,
            List<String> problems,
            List<String> waitingWork,
            List<String> notices,
            List<NodeRow> nodes,
            List<KernelRow> kernels) {}

    @Mixin
    private Operator operator = new Operator();

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description =
                    "First wait up to this long for the nodes to be in order. Parked turns and failures then leave the exit code 0.")
    private long waitSeconds;

    @Option(names = "--all", description = "Show every row, however large the cluster is.")
    private boolean all;

    @Option(
            names = "--links",
            description = "Try the link between every two nodes that lead kernels, even among over "
                    + DeadLinks.MOST_NODES + ". Each such pair then stays connected.")
    private boolean allLinks;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    private AdminReply.@Nullable Reports judged;
    private DeadLinks.Findings findings = new DeadLinks.Findings(List.of(), List.of());

    @Override
    public Integer call() throws InterruptedException {
        Status status;
        try {
            status = digest(
                    operator.await(reports -> judge(reports).problems().isEmpty(), Duration.ofSeconds(waitSeconds)));
        } catch (IllegalStateException failure) {
            return Diagnosis.refuse(failure, json, ExitCode.SOFTWARE);
        }
        if (json) {
            System.out.println(Json.line(status));
        } else {
            print(status);
        }
        // A script that waits is about to stop a node, and a program's fault is no reason not to.
        boolean needsAttention = !status.problems.isEmpty() || (waitSeconds == 0 && !status.waitingWork.isEmpty());
        return !status.serving ? 1 : needsAttention ? Diagnosis.ATTENTION : 0;
    }

    /** Trying the links takes time, so the reports that end a wait are not judged again. */
    private DeadLinks.Findings judge(AdminReply.Reports reports) {
        if (!reports.equals(judged)) {
            judged = reports;
            var links = new DeadLinks(reports, operator.client(), CompletableFuture::join);
            findings = allLinks ? links.tryAll() : links.tryIfFew();
        }
        return findings;
    }

    private Status digest(AdminReply.Reports reports) {
        ClusterMap map = reports.map();
        Health health = new Health(reports);

        return new Status(
                map.cluster(),
                map.version(),
                reports.clusterVersion(),
                health.isServing(),
                judge(reports).problems(),
                Incidents.waitingWork(health, operator::probe),
                Stream.concat(judge(reports).untried().stream(), health.notices().stream())
                        .toList(),
                map.nodes().stream()
                        .filter(node -> node.standing() != ClusterMap.Standing.REMOVED)
                        .map(node -> row(node, health.node(node.id())))
                        .toList(),
                map.liveKernels().stream()
                        .map(seat -> row(seat, health.lead(seat.kernel()), map))
                        .toList());
    }

    private static NodeRow row(ClusterMap.Member node, @Nullable NodeReport report) {
        List<ReplicaReport> replicas = report == null ? List.of() : report.replicas();
        return new NodeRow(
                node.name(),
                node.region(),
                node.zone(),
                node.address().toString(),
                report == null ? "silent" : node.standing().name().toLowerCase(Locale.ROOT),
                replicas.stream()
                        .filter(replica -> replica.isServing() && replica.group() != ClusterMetadata.KEEPERS)
                        .count(),
                report);
    }

    private static KernelRow row(ClusterMap.ReplicaSet seat, Health.@Nullable Lead lead, ClusterMap map) {
        return new KernelRow(
                seat.kernel(),
                seat.region(),
                map.isRetired(seat.kernel()),
                lead == null ? null : map.node(lead.node()).name(),
                lead == null ? null : lead.report().term(),
                seat.replicas().stream().map(node -> map.node(node).name()).toList(),
                lead == null ? null : lead.report().census());
    }

    private void print(Status status) {
        String verdict = !status.serving
                ? "is NOT SERVING"
                : !status.problems.isEmpty()
                        ? "is serving, but degraded"
                        : status.waitingWork.isEmpty()
                                ? "is healthy"
                                : "is serving, but has work that needs an operator";
        System.out.printf(
                "Cluster %s %s: nodes %d, kernels %d, map version %d, cluster version %d.%n",
                status.cluster,
                verdict,
                status.nodes.size(),
                status.kernels.size(),
                status.mapVersion,
                status.clusterVersion);
        int most = all ? Integer.MAX_VALUE : MOST_ROWS;
        status.waitingWork.forEach(work -> System.out.println("  " + work));
        status.problems.stream().limit(most).forEach(problem -> System.out.println("  " + Labels.printable(problem)));
        status.notices.stream().limit(most).forEach(notice -> System.out.println("  Note: " + notice));
        Columns nodes =
                new Columns("NODE", "REGION", "ADDRESS", "STATE", "LEADS", "CLIENTS", "VERSION", "UP FOR", "DISK FREE");
        status.nodes.stream().limit(most).forEach(node -> {
            NodeReport report = node.report;
            nodes.add(
                    node.name,
                    node.zone.isEmpty() ? node.region : node.region + "/" + node.zone,
                    node.address,
                    node.state,
                    node.leads,
                    report == null ? null : report.clients(),
                    report == null ? null : report.vitals().version(),
                    report == null ? null : Words.time(report.vitals().uptimeMillis()),
                    report == null || !report.disk().isKnown()
                            ? null
                            : Words.size(report.disk().freeBytes()));
        });
        Columns kernels = new Columns(
                "KERNEL",
                "LEADER",
                "REPLICAS",
                "VATS",
                "OBJECTS",
                "PROMISES",
                "HELD",
                "UNACKNOWLEDGED",
                "FAILURES",
                "PARKED");
        status.kernels.stream().limit(most).forEach(kernel -> add(kernel, kernels));
        System.out.print(System.lineSeparator() + nodes + System.lineSeparator() + kernels);
        printSlowed(status, most);
        if (Math.max(status.problems.size(), Math.max(status.nodes.size(), status.kernels.size())) > most) {
            System.out.printf("%nOnly the first %d rows of each list are shown. Use --all for the rest.%n", most);
        }
    }

    private void printSlowed(Status status, int most) {
        List<Backlog> slowed = status.nodes.stream()
                .map(NodeRow::report)
                .filter(Objects::nonNull)
                .flatMap(report -> report.backlogs().stream())
                .filter(backlog -> backlog.isPaced() || backlog.isCut())
                .sorted(Comparator.comparingLong(Backlog::undeliveredBytes).reversed())
                .limit(most)
                .toList();
        if (slowed.isEmpty()) {
            return;
        }
        // Skimming asks overloaded kernels many questions, which a script that waits has no time for.
        BacklogSites sites = waitSeconds == 0 ? BacklogSites.skim(operator.probe()) : BacklogSites.NONE;
        Columns columns = new Columns("OVERLOADED SOURCE", "FIRST HOP", "CALLS SEEN IN", "UNDELIVERED", "STATE");
        for (Backlog backlog : slowed) {
            columns.add(
                    backlog.source(),
                    backlog.kernel() == Backlog.ALL_KERNELS ? "any kernel" : "kernel " + backlog.kernel(),
                    String.join(", ", sites.of(backlog)),
                    Words.size(backlog.undeliveredBytes()),
                    backlog.isCut() ? "cut" : "paced");
        }
        System.out.print(System.lineSeparator() + columns);
    }

    private static void add(KernelRow kernel, Columns columns) {
        String replicas = String.join(",", kernel.replicas);
        String name = kernel.kernel + (kernel.retired ? " (retired)" : "");
        Census census = kernel.census;
        if (census == null) {
            columns.add(name, kernel.leader, replicas);
        } else {
            columns.add(
                    name,
                    kernel.leader,
                    replicas,
                    census.vats(),
                    census.objects(),
                    census.places(),
                    census.heldFrames(),
                    census.unacknowledgedFrames(),
                    census.failures(),
                    census.parkedTurns());
        }
    }
}
