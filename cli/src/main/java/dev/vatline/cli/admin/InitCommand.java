package dev.vatline.cli.admin;

import dev.vatline.cli.ClusterOptions;
import dev.vatline.cluster.Inspector;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code vatline init}. */
@Command(
        name = "init",
        description = {
            "Found a new, empty cluster on nodes that have started.",
            "",
            "Every founder must answer, and have no data. It changes nothing in a cluster that is running, and refuses"
                    + " one whose nodes have data from an earlier run. But nodes whose volumes are all unmounted look new, and it"
                    + " founds an empty cluster on them. So never have it run at each start."
        })
public final class InitCommand implements Callable<Integer> {
    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for the founders to start, and the cluster to serve.")
    private long waitSeconds = 120;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    private final Set<String> said = new HashSet<>();

    @Override
    public Integer call() {
        try (var inspector = new Inspector(cluster.operatorOptions())) {
            boolean isNew = inspector.found(Duration.ofSeconds(waitSeconds), this::say);
            System.out.println(
                    isNew
                            ? "Founded the cluster. It is serving."
                            : "The cluster is already founded. Nothing was changed.");
        }
        return 0;
    }

    private void say(String trouble) {
        if (said.add(trouble)) {
            System.err.println("Waiting: " + trouble);
        }
    }
}
