package dev.vatline.cli.admin;

import dev.vatline.cli.Json;
import dev.vatline.cli.cluster.LocalRestore;
import dev.vatline.log.DataFolder;
import dev.vatline.node.NodeProcess;
import dev.vatline.node.backup.Restore;
import dev.vatline.node.backup.RestoreRules;
import dev.vatline.node.config.ConfigFile;
import dev.vatline.node.config.NodeConfig;
import dev.vatline.node.metadata.Origin;
import dev.vatline.platform.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline restore}. */
@Command(
        name = "restore",
        description = {
            "Found a new cluster from a backup.",
            "",
            "Run it on each new node's machine, with that node's configuration, before the node first starts. Every"
                    + " configuration needs the line that one run of --check prints. Then start the nodes, and get the first token from `vatline init`. With no configuration, it sets up the local"
                    + " cluster, which `vatline cluster up` then starts."
        })
public final class RestoreCommand implements Callable<Integer> {
    private record Result(
            BackupSummary backup,
            List<String> nodes,
            @Nullable String restored) {}

    @Parameters(index = "0", paramLabel = "FOLDER", description = "The backup, or an archive.")
    private Path folder = Path.of("");

    @Parameters(
            index = "1..*",
            paramLabel = "CONFIGURATION",
            description = "A node whose data folder is to be filled. It must be new or empty.")
    private List<Path> files = new ArrayList<>();

    @Option(names = "--check", description = "Only read the whole backup through, and say what it holds.")
    private boolean isCheck;

    // Lets a spread cluster be restored without spreading it, as when a region is gone. Off, since the new cluster then
    // loses kernels with a region. Turn it on if that is accepted. Its gain was not measured. See
    // journal/bugs/restores-took-the-past-for-their-own.md.
    @Option(
            names = "--allow-region-placement",
            description = "Restore a cluster whose replicas were spread as one whose replicas are not.")
    private boolean allowsRegion;

    // Lets a cluster be restored on fewer machines. Off, since the new cluster then bears fewer faults. Turn it on if
    // that is accepted. See journal/bugs/six-replicas-were-restored-as-three.md.
    @Option(names = "--allow-fewer-replicas", description = "Restore a cluster with fewer replicas than it had.")
    private boolean allowsFewerReplicas;

    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean json;

    @Mixin
    private ArchivedCut cut = new ArchivedCut();

    private final Meter meter = new Meter(1);

    @Override
    public Integer call() throws IOException {
        try (ArchivedCut.Opened backup = cut.open(folder)) {
            restore(Restore.open(backup.folder()));
        }
        return 0;
    }

    private void restore(Restore restore) throws IOException {
        List<NodeConfig> nodes = files.stream().map(ConfigFile::read).toList();
        RestoreRules rules = new RestoreRules(restore.manifest(), allowsRegion, allowsFewerReplicas);
        nodes.forEach(node -> rules.check(node.name(), node.founding(), node.origin()));
        nodes.forEach(RestoreCommand::requireUnfounded);
        List<Integer> kernels = nodes.stream()
                .flatMap(node -> restore.kernelsOf(node.founding(), node.name()).stream())
                .distinct()
                .toList();
        nodes.forEach(RestoreCommand::requireEmpty);
        List<Integer> needed = isCheck || nodes.isEmpty() ? restore.allKernels() : kernels;
        restore.check(needed, meter.toward("Checking", bytesOf(restore, needed)));
        if (nodes.stream().anyMatch(node -> node.holdsPosts().isEmpty()) && restore.mayHaveService()) {
            throw new IllegalArgumentException(
                    "the backup has services, or may have in a file that is not here. They would post to their real addresses."
                            + " At the top of every node's configuration,"
                            + " put hold_posts = true for a trial, or hold_posts = false if this cluster replaces the old one");
        }
        List<String> restored = new ArrayList<>();
        if (!isCheck && nodes.isEmpty()) {
            LocalRestore.found(restore.manifest(), file -> restored.add(fill(restore, ConfigFile.read(file))));
        } else if (!isCheck) {
            nodes.forEach(node -> restored.add(fill(restore, node)));
        }
        Origin origin =
                isCheck && nodes.isEmpty() ? restore.manifest().origin().inNewAttempt(new SecureRandom()) : null;
        BackupSummary summary = BackupSummary.of(restore.manifest());
        if (json) {
            System.out.println(Json.line(new Result(summary, restored, origin == null ? null : origin.text())));
        } else if (isCheck) {
            System.out.println("The backup is intact. It is of " + summary.describe() + ".");
            if (origin == null) {
                System.out.println("These configurations can restore it.");
            } else {
                System.out.println(
                        "To found a cluster from it, put this under [cluster] on every node, in place of any old"
                                + " restored, id and admin_token_sha256:");
                System.out.println(origin.setting());
            }
        } else {
            report(summary, restored);
        }
    }

    private void report(BackupSummary summary, List<String> restored) {
        System.out.println("Restored " + summary.describe() + ", on " + String.join(", ", restored) + ".");
        System.out.println("It has none of the old cluster's tokens, which were: "
                + summary.tokens().stream()
                        .map(token -> token.name() + " (holder " + token.holder() + ")")
                        .collect(Collectors.joining(", "))
                + ".");
        System.out.println(
                files.isEmpty()
                        ? "Its services post nothing until you add --release-posts. Start it with: vatline cluster up"
                        : "Start the nodes once all are restored, and get the first token from `vatline init`.");
    }

    private String fill(Restore restore, NodeConfig node) {
        long bytes = bytesOf(restore, restore.kernelsOf(node.founding(), node.name()));
        try (DataFolder data = NodeProcess.openData(node)) {
            restore.fill(
                    data.storage(),
                    node.founding(),
                    node.name(),
                    new SecureRandom().nextLong(),
                    meter.toward("Restoring " + node.name(), bytes));
        }
        return node.name();
    }

    private static void requireUnfounded(NodeConfig node) {
        if (node.id().isPresent()) {
            throw new IllegalStateException("the configuration of " + node.name()
                    + " has cluster.id or admin_token_sha256, so it is of a cluster that has run before. "
                    + RestoreRules.FIRST_STEP + ", in place of those");
        }
    }

    private static void requireEmpty(NodeConfig node) {
        if (Files.isDirectory(node.data())) {
            try {
                if (!PrivateFiles.isEmpty(node.data())) {
                    throw new IllegalStateException(node.data() + ", the data folder of " + node.name()
                            + ", is not empty. A restore replaces nothing: move it aside first");
                }
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read " + node.data() + ": " + e, e);
            }
        }
    }

    private static long bytesOf(Restore restore, List<Integer> kernels) {
        return kernels.stream()
                .mapToLong(kernel -> restore.manifest().kernels().get(kernel).bytes())
                .sum();
    }
}
