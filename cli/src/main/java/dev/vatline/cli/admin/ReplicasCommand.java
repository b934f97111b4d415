package dev.vatline.cli.admin;

import dev.vatline.base.Versions;
import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.MetadataChange;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code vatline replicas}. */
@Command(
        name = "replicas",
        description = {
            "Show how many replicas a running cluster's kernels have, or give them more while it serves.",
            "",
            "Every node must be running. Leave the configuration files as they are: they describe the cluster as it was founded."
        })
public final class ReplicasCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "N", description = "3 or 6. The count cannot be lowered.")
    private Optional<Integer> wanted = Optional.empty();

    @Option(
            names = "--placement",
            paramLabel = "PLACEMENT",
            description = "Where the new replicas go: region or spread. Default: the cluster's placement.")
    private Optional<String> placement = Optional.empty();

    @Mixin
    private NodesCommand.Change change = new NodesCommand.Change();

    @Override
    public Integer call() throws InterruptedException {
        if (wanted.isEmpty()) {
            if (placement.isPresent()) {
                throw new IllegalArgumentException("--placement needs a count of replicas");
            }
            System.out.println(describe(change.operator.metadata().layout().replicas()));
            return 0;
        }
        int count = wanted.get();
        if (count < 1) {
            throw new IllegalArgumentException("the count of replicas must be 3 or 6");
        }
        if (change.operator.status().clusterVersion() < Versions.V6) {
            throw new IllegalStateException("this needs cluster version 6: see `vatline cluster-version`");
        }
        change.operator.amend(new MetadataChange.Replicate(count, placement.map(PlacementCommand::parse)));
        return change.watch(reports -> new Health(reports).hasReplicas(count), describe(count));
    }

    private static String describe(int replicas) {
        return "Each kernel has " + (replicas == 1 ? "one replica." : replicas + " replicas.");
    }
}
