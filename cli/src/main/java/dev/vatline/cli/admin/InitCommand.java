package dev.vatline.cli.admin;

import dev.vatline.cli.ClusterOptions;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.Folders;
import dev.vatline.cluster.Inspector;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Labels;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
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
                    + " one whose nodes have data from an earlier run. Nodes whose volumes are all unmounted look new, so it"
                    + " also refuses a cluster that it has founded or seen before from this machine. Never have it run at each start."
        })
public final class InitCommand implements Callable<Integer> {
    private static final String ALREADY = "The cluster is already founded. Nothing was changed.";

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for the founders to start, and the cluster to serve.")
    private long waitSeconds = 120;

    // Lets a cluster start over. Off, since its calls are lost if the real volumes return. Turn it on once its data has
    // been
    // deleted on purpose. See journal/founding.md.
    @Option(
            names = "--again",
            description = "Found it though it has run before, after its data was deleted on purpose.")
    private boolean isAgain;

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    private final Set<String> said = new HashSet<>();

    @Override
    public Integer call() {
        ClientOptions options = cluster.operatorOptions();
        FoundingRecord record = FoundingRecord.of(Folders.state(), options.token());
        try (var inspector = new Inspector(options)) {
            Duration limit = Duration.ofSeconds(waitSeconds);
            if (record.exists() && !isAgain) {
                requireRunning(inspector, limit, record);
                System.out.println(ALREADY);
                return 0;
            }
            boolean isNew = inspector.found(limit, this::say, record::save);
            record.save();
            System.out.println(isNew ? "Founded the cluster. It is serving." : ALREADY);
        }
        return 0;
    }

    private static void requireRunning(Inspector inspector, Duration limit, FoundingRecord record) {
        List<String> troubles = inspector.await(limit, health -> {
            if (health.isUnfounded()) {
                throw record.refusal();
            }
            return health.lead(Charter.KEEPERS) == null ? health.problems() : List.of();
        });
        if (!troubles.isEmpty()) {
            throw new IllegalStateException(
                    "the cluster has run before, so nothing was changed (if its founding was cut short, add --again): "
                            + Labels.printable(troubles.getFirst()));
        }
    }

    private void say(String trouble) {
        if (said.add(trouble)) {
            System.err.println("Waiting: " + trouble);
        }
    }
}
