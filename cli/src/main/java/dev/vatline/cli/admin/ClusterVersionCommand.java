package dev.vatline.cli.admin;

import dev.vatline.base.Versions;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.UpgradeProgress;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.migration.RaiseConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code vatline cluster-version}. */
@Command(
        name = "cluster-version",
        description = {
            "Show how far an upgrade of Vatline itself has come, or finish it.",
            "",
            "Nodes write the formats of the cluster's version, so any can go back to the last release until that is raised.",
            "Before the raise, this also names each program that the new release affects."
        })
public final class ClusterVersionCommand implements Callable<Integer> {
    @Option(
            names = "--raise-to",
            paramLabel = "VERSION",
            description =
                    "Use this version's formats, and migrate while serving. Every node must have it. It cannot be undone.")
    private @Nullable Integer wanted;

    @Option(
            names = "--vouch",
            paramLabel = "WORD",
            description =
                    "Answer one condition of the raise, with the word that its message gives. It can be repeated.")
    private List<String> vouched = new ArrayList<>();

    @Mixin
    private NodesCommand.Change change = new NodesCommand.Change();

    @Override
    public Integer call() throws InterruptedException {
        if (wanted != null && wanted < 1) {
            throw new IllegalArgumentException("a version is a positive number");
        }
        if (wanted != null
                && wanted >= Versions.V6
                && Tokens.isOld(change.operator.cluster.operatorOptions().token())) {
            throw new IllegalArgumentException(
                    "this token starts with vat_, so the raise would end its use: make another with 'vatline token create --holder'");
        }
        AdminReply.Reports reports = change.operator.status();
        if (wanted == null) {
            System.out.printf(
                    "The cluster is at version %d: %s.%n",
                    reports.clusterVersion(),
                    new UpgradeProgress(reports).notice().orElse("no node that answers has a later one"));
            return showConcerns(new RaiseConditions(change.operator.probe(), reports.clusterVersion()));
        }
        int version = wanted;
        new UpgradeProgress(reports).objection(version).ifPresent(reason -> {
            throw new IllegalStateException(reason);
        });
        change.operator.amend(
                version > reports.clusterVersion()
                        ? new RaiseConditions(change.operator.probe(), reports.clusterVersion()).meet(version, vouched)
                        : new MetadataChange.Raise(version));
        return change.watch(
                now -> now.clusterVersion() >= version && new UpgradeProgress(now).isMigrated(),
                "The cluster is at version " + version + ", and every kernel has been migrated.");
    }

    /** It fails as {@code node --check} would. */
    private static int showConcerns(RaiseConditions conditions) {
        conditions.describe().forEach(text -> System.out.printf("%n%s%n", text));
        return conditions.stopsInstalling() ? ExitCode.SOFTWARE : 0;
    }
}
