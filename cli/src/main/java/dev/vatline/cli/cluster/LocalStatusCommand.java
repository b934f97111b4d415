package dev.vatline.cli.cluster;

import dev.vatline.cli.Json;
import dev.vatline.cluster.Folders;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.node.admin.Health;
import dev.vatline.platform.inject.Rule;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the processes and conditions. Exits with 1 unless every kernel serves.")
final class LocalStatusCommand implements Callable<Integer> {
    record Row(
            String name,
            String region,
            String address,
            String web,
            String state,
            @Nullable Long pid,
            long residentBytes,
            long proportionalBytes,
            long cpuMillis) {
        static Row of(LocalNode node) {
            Long pid = node.process().map(ProcessHandle::pid).orElse(null);
            String state = pid == null ? "stopped" : node.isPaused() ? "paused" : "running";
            return new Row(
                    node.name(),
                    node.region(),
                    node.address().toString(),
                    node.web().toString(),
                    state,
                    pid,
                    node.residentBytes(),
                    node.proportionalBytes(),
                    node.cpuTime().toMillis());
        }
    }

    record Status(
            boolean serving,
            List<String> problems,
            String folder,
            String authority,
            String tokenFile,
            List<String> conditions,
            List<Row> nodes) {}

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Override
    public Integer call() {
        try (LocalCluster cluster = LocalCluster.open(Folders.lastingCluster())) {
            List<String> problems = List.of("no node is running; start them with: vatline cluster up");
            boolean serving = false;
            try {
                if (cluster.isRunning()) {
                    Health health = cluster.health();
                    problems = Stream.concat(health.waitingWork().stream(), health.problems().stream())
                            .toList();
                    serving = health.isServing();
                }
            } catch (IllegalStateException unanswered) {
                problems = List.of(String.valueOf(unanswered.getMessage()));
            }
            var status = new Status(
                    serving,
                    problems,
                    cluster.folder().toString(),
                    String.valueOf(cluster.operatorOptions().authority()),
                    cluster.tokenFile().toString(),
                    cluster.conditions().rules().stream().map(Rule::toString).toList(),
                    cluster.nodes().stream().map(Row::of).toList());
            if (json) {
                System.out.println(Json.line(status));
            } else {
                print(cluster, status);
            }
            return status.serving() ? 0 : 1;
        }
    }

    private static void print(LocalCluster cluster, Status status) {
        System.out.println((status.serving() ? "Serving: " : "Not serving: ")
                + cluster.shape().describe() + ".");
        status.problems().forEach(problem -> System.out.println("  " + problem));
        ClusterCommand.printConditions(cluster);
        System.out.printf("%n%-12s %-16s %-24s %-8s %8s %8s%n", "NODE", "ADDRESS", "WEB", "STATE", "PROCESS", "MEMORY");
        for (Row row : status.nodes()) {
            System.out.printf(
                    "%-12s %-16s %-24s %-8s %8s %8s%n",
                    row.name(),
                    row.address(),
                    row.web(),
                    row.state(),
                    row.pid() == null ? "-" : row.pid(),
                    row.pid() == null ? "-" : (row.residentBytes() >> 20) + " MiB");
        }
        long totalBytes =
                status.nodes().stream().mapToLong(Row::proportionalBytes).sum();
        System.out.println("\nMemory:    " + (totalBytes >> 20) + " MiB in all, with shared pages counted once");
        System.out.println("Authority: " + status.authority());
        System.out.println("Token:     " + status.tokenFile());
        System.out.println("Logs:      " + status.folder() + "/nodes/*/node.log");
    }
}
