package dev.vatline.cli.cluster;

import dev.vatline.cli.SyncDelay;
import dev.vatline.cluster.ClusterPlan;
import dev.vatline.cluster.Folders;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.platform.inject.Conditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "up",
        description = {
            "Start nodes on this machine, and leave them running.",
            "A stopped cluster is taken up again with its data, unless other nodes, regions, zones or replicas are asked for."
        })
final class UpCommand implements Callable<Integer> {
    private static final int USUAL_NODES = 9;

    @Option(names = "--nodes", paramLabel = "N", description = "How many processes. Default: 9")
    private @Nullable Integer nodes;

    @Option(
            names = "--regions",
            paramLabel = "NAME",
            split = ",",
            description = "Their names, or how many. Default: as many of eu,us,asia as the nodes can fill")
    private @Nullable List<String> regions;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Deal each region's nodes to zones a, b and so on. Default: none")
    private @Nullable Integer zones;

    @Option(names = "--replicas", paramLabel = "1|3|6", description = "Default: 3, or 1 with fewer than three nodes")
    private @Nullable Integer replicas;

    // The cluster then survives a destroyed region. Off, since it needs three regions and 20 to 40% more processor
    // time. Turn it on to try that loss, or to match a cluster that is spread. See journal/design/regions.md.
    @Option(names = "--spread", description = "Put each kernel's replicas in different regions.")
    private boolean spread;

    @Option(names = "--kernels-per-node", paramLabel = "N", description = "Default: 1")
    private @Nullable Integer kernelsPerNode;

    @Option(names = "--heap", paramLabel = "MIB", description = "Each node's largest heap.")
    private int heapMebibytes = 512;

    @Option(
            names = "--java-option",
            paramLabel = "OPTION",
            showDefaultValue = Visibility.NEVER,
            description = "For each node's JVM.")
    private List<String> javaOptions = new ArrayList<>();

    // Lets a restored backup's HTTP services work. Off, since the copy would repeat the real cluster's calls. Turn it
    // on once their addresses are stand-ins, or if the copy replaces the original. See
    // journal/design/trial-restores.md.
    @Option(
            names = "--release-posts",
            description = "After a restore: from now on, post services' calls to their addresses.")
    private boolean releasesPosts;

    @Mixin
    private LinkOptions links = new LinkOptions();

    @Mixin
    private SyncDelay syncDelay = new SyncDelay();

    @Spec
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Path folder = Folders.lastingCluster();
        try (var _ = new ClusterLock()) {
            ClusterPlan plan = plan(folder);
            long startNanos = System.nanoTime();
            try (LocalCluster cluster = LocalCluster.prepare(plan, folder)) {
                if (releasesPosts) {
                    cluster.releasePosts();
                }
                start(cluster);
                System.out.printf(
                        "Serving after %.1f s: %s.%n", (System.nanoTime() - startNanos) / 1e9, plan.describe());
                ClusterCommand.printConditions(cluster);
                System.out.println("The first node's web port is "
                        + cluster.nodes().getFirst().web() + ".");
                System.out.println("Logs and data are in " + folder + ". Stop it with: vatline cluster down");
            }
        }
        return 0;
    }

    /** A start that fails or is interrupted leaves no node behind. */
    private static void start(LocalCluster cluster) {
        var undo = new Thread(cluster::killForGood);
        Runtime.getRuntime().addShutdownHook(undo);
        cluster.startAll(System.err::println);
        Runtime.getRuntime().removeShutdownHook(undo);
    }

    private ClusterPlan plan(Path folder) throws IOException {
        if (!LocalCluster.existsIn(folder)) {
            return withSettings(askedShape());
        }
        try (LocalCluster old = LocalCluster.open(folder)) {
            if (old.isRunning()) {
                throw new IllegalStateException("the local cluster is already running; see 'vatline cluster status',"
                        + " or stop it with 'vatline cluster down'");
            }
            boolean asked = nodes != null
                    || regions != null
                    || zones != null
                    || replicas != null
                    || kernelsPerNode != null
                    || spread;
            ClusterPlan plan = withSettings(asked ? askedShape() : old.shape());
            if (plan.describe().equals(old.shape().describe())) {
                System.err.println("Taking up the stopped cluster with its data.");
            } else {
                plan.check();
                Path aside = moveAside(folder);
                System.err.println("The stopped cluster had another shape. Its data is now in " + aside + ".");
            }
            return plan;
        }
    }

    static Path moveAside(Path folder) throws IOException {
        return Files.move(
                folder, folder.resolveSibling("cluster-until-" + Instant.now().toEpochMilli()));
    }

    private ClusterPlan askedShape() {
        ClusterPlan plan = ClusterPlan.of(nodes == null ? USUAL_NODES : nodes).spread(spread);
        if (regions != null && regions.size() == 1 && regions.getFirst().matches("[0-9]{1,3}")) {
            plan.regions(Integer.parseInt(regions.getFirst()));
        } else if (regions != null) {
            plan.regions(regions);
        }
        if (zones != null) {
            plan.zones(zones);
        }
        if (replicas != null) {
            plan.replicas(replicas);
        }
        return kernelsPerNode == null ? plan : plan.kernelsPerNode(kernelsPerNode);
    }

    private ClusterPlan withSettings(ClusterPlan plan) {
        return plan.heapMebibytes(heapMebibytes)
                .javaOptions(syncDelay.addTo(javaOptions, spec))
                .conditions(links.applyTo(Conditions.NONE, "any", "elsewhere"));
    }
}
