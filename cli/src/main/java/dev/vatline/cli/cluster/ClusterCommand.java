package dev.vatline.cli.cluster;

import dev.vatline.cluster.Folders;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.platform.inject.Conditions;
import dev.vatline.platform.inject.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline cluster}. */
@Command(
        name = "cluster",
        description = "Run a cluster on this machine, and inject faults into it.",
        subcommands = {UpCommand.class, LocalStatusCommand.class})
public final class ClusterCommand {
    private static final String SIDE =
            "A node, a zone such as eu/a, a region, client, any, or elsewhere (any other region).";
    private static final String NODES = "Nodes, zones such as eu/a, or regions, by name.";

    @Command(name = "down", description = "Stop every node. The data stays for the next 'up'.")
    void down(@Option(names = "--delete", description = "Delete the cluster's data, logs and keys too.") boolean delete)
            throws IOException {
        Path folder = Folders.lastingCluster();
        try (var _ = new ClusterLock()) {
            if (!LocalCluster.existsIn(folder)) {
                System.out.println("There is no local cluster.");
                return;
            }
            try (LocalCluster cluster = LocalCluster.open(folder)) {
                cluster.killForGood();
            }
            if (delete) {
                Folders.delete(folder);
            }
            System.out.println(delete ? "Stopped and deleted." : "Stopped. The data stays in " + folder + ".");
        }
    }

    @Command(name = "set", description = "Change delay, jitter or loss while the cluster runs.")
    void set(
            @Mixin LinkOptions links,
            @Option(names = "--between", arity = "2", paramLabel = "SIDE", description = SIDE) @Nullable
                    List<String> sides,
            @Option(names = "--one-way", description = "Only from the first side to the second.") boolean oneWay,
            @Option(names = "--clear", description = "First remove all conditions, partitions too.") boolean clear)
            throws IOException {
        if (sides == null ? oneWay : sides.size() != 2) {
            throw new IllegalArgumentException("give --between once, with two sides");
        }
        changeConditions(cluster -> {
            Conditions start = clear ? Conditions.NONE : cluster.conditions();
            if (sides == null) {
                return links.applyTo(start, Rule.ANYONE, Rule.ELSEWHERE);
            }
            return new Sides(cluster).between(sides.get(0), sides.get(1)).change(start, oneWay, links::applyTo);
        });
    }

    @Command(name = "partition", description = "Cut one side off from another, or from all the rest.")
    void partition(
            @Parameters(index = "0", paramLabel = "SIDE", description = SIDE) String one,
            @Parameters(index = "1", arity = "0..1", paramLabel = "OTHER") @Nullable String other,
            @Option(names = "--one-way", description = "Hold only what the first side sends.") boolean oneWay)
            throws IOException {
        changeConditions(cluster -> {
            String rest = cluster.regions().contains(one) ? Rule.ELSEWHERE : Rule.ANYONE;
            return new Sides(cluster)
                    .between(one, other == null ? rest : other)
                    .change(cluster.conditions(), oneWay, Conditions::withOneWayPartition);
        });
    }

    @Command(name = "heal", description = "End all partitions.")
    void heal() throws IOException {
        changeConditions(cluster -> cluster.conditions().healed());
    }

    @Command(name = "kill", description = "End nodes with no warning, as a crash would.")
    void kill(@Parameters(arity = "1..*", paramLabel = "NODE", description = NODES) List<String> names)
            throws IOException {
        each(names, LocalNode::kill, "killed");
    }

    @Command(name = "stop", description = "Let nodes hand over their kernels, and end.")
    void stop(@Parameters(arity = "1..*", paramLabel = "NODE", description = NODES) List<String> names)
            throws IOException {
        each(names, ClusterCommand::stopCleanly, "stopped");
    }

    private static void stopCleanly(LocalNode node) {
        node.stopAfterPosts(() -> System.err.println(
                node.name() + " waits for its posts. To drop them, interrupt this and run `vatline cluster kill "
                        + node.name() + "`."));
    }

    @Command(
            name = "restart",
            aliases = "start",
            description = "Start nodes again. Any that are running take turns, each once the last has rejoined.")
    void restart(@Parameters(arity = "1..*", paramLabel = "NODE", description = NODES) List<String> names)
            throws IOException {
        ClusterLock.change(cluster -> {
            List<LocalNode> named = named(cluster, names);
            List<LocalNode> stopped =
                    named.stream().filter(node -> !node.isRunning()).toList();
            List<LocalNode> running =
                    named.stream().filter(node -> !stopped.contains(node)).toList();
            cluster.start(stopped, System.err::println);
            stopped.forEach(ClusterCommand::awaitStart);
            List<LocalNode> started = new ArrayList<>(stopped);
            for (LocalNode node : running) {
                started.forEach(earlier -> cluster.awaitRejoined(earlier, Duration.ofMinutes(1)));
                started.clear();
                started.add(node);
                stopCleanly(node);
                node.start();
                awaitStart(node);
            }
        });
    }

    @Command(name = "destroy", description = "Kill nodes and delete their data. 'restart' brings them back empty.")
    void destroy(@Parameters(arity = "1..*", paramLabel = "NODE", description = NODES) List<String> names)
            throws IOException {
        each(names, LocalNode::destroy, "destroyed");
    }

    @Command(name = "pause", description = "Freeze nodes. Their connections stay open.")
    void pause(@Parameters(arity = "1..*", paramLabel = "NODE", description = NODES) List<String> names)
            throws IOException {
        each(names, LocalNode::pause, "paused");
    }

    @Command(name = "resume", description = "Wake paused nodes.")
    void resume(@Parameters(arity = "1..*", paramLabel = "NODE", description = NODES) List<String> names)
            throws IOException {
        each(names, LocalNode::resume, "resumed");
    }

    static void printConditions(LocalCluster cluster) {
        List<String> rules =
                cluster.conditions().rules().stream().map(Rule::describe).toList();
        System.out.println("Injected: " + (rules.isEmpty() ? "nothing" : String.join("; ", rules)) + ".");
    }

    private static void awaitStart(LocalNode node) {
        node.awaitListening();
        System.out.println(node.name() + " started");
    }

    private static void changeConditions(Function<LocalCluster, Conditions> change) throws IOException {
        ClusterLock.change(cluster -> {
            cluster.setConditions(change.apply(cluster));
            printConditions(cluster);
        });
    }

    private static void each(List<String> names, Consumer<LocalNode> action, String done) throws IOException {
        ClusterLock.change(cluster -> named(cluster, names).forEach(node -> {
            action.accept(node);
            System.out.println(node.name() + " " + done);
        }));
    }

    /** Checks every name before anything is done. */
    private static List<LocalNode> named(LocalCluster cluster, List<String> names) {
        return names.stream()
                .flatMap(name -> new Sides(cluster).nodesOf(name).stream())
                .distinct()
                .toList();
    }
}
