package dev.vatline.cli.admin;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.UpgradeProgress;
import dev.vatline.node.charter.Amendment;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code vatline cluster-version}. */
@Command(
        name = "cluster-version",
        description = {
            "Show how far an upgrade of Vatline itself has come, or finish it.",
            "",
            "Nodes write the formats of the cluster's version, so any can go back to the last release until that is raised."
        })
public final class ClusterVersionCommand implements Callable<Integer> {
    @Option(
            names = "--raise-to",
            paramLabel = "VERSION",
            description =
                    "Use this version's formats, and migrate while serving. Every node must have it. It cannot be undone.")
    private @Nullable Integer wanted;

    @Mixin
    private NodesCommand.Change change = new NodesCommand.Change();

    @Override
    public Integer call() throws InterruptedException {
        if (wanted == null) {
            AdminReply.Reports reports = change.operator.status();
            System.out.printf(
                    "The cluster is at version %d: %s.%n",
                    reports.clusterVersion(),
                    new UpgradeProgress(reports).notice().orElse("no node that answers has a later one"));
            return 0;
        }
        int version = wanted;
        if (version < 1) {
            throw new IllegalArgumentException("a version is a positive number");
        }
        change.operator.amend(new Amendment.Raise(version));
        return change.watch(
                reports -> reports.clusterVersion() >= version && new UpgradeProgress(reports).isMigrated(),
                "The cluster is at version " + version + ", and every kernel has been migrated.");
    }
}
