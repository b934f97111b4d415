package dev.vatline.cli.admin;

import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.Health;
import dev.vatline.node.diagnosis.Words;
import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code vatline retire}. */
@Command(
        name = "retire",
        description = {
            "Empty kernels and close them, while the cluster serves.",
            "",
            "Their vats move to other kernels, and they take no new vats or sessions. They go on serving the sessions,"
                    + " promises and names that they have, and are opened again when their region gets more nodes."
        })
public final class RetireCommand implements Callable<Integer> {
    static final class Choice {
        @Option(names = "--kernel", paramLabel = "NUMBER", split = ",", description = "These kernels.")
        private List<Integer> kernels = List.of();

        @Option(names = "--all-in", paramLabel = "REGION", description = "All the kernels of this region.")
        private @Nullable String region;
    }

    @ArgGroup(multiplicity = "1")
    private Choice choice = new Choice();

    @Option(
            names = "--into",
            paramLabel = "REGION",
            description = "Where they and their vats go. Otherwise they stay in their region.")
    private @Nullable String into;

    @Option(
            names = "--cancel",
            description = "Open them again, where they are now. Vats that have left stay where they are.")
    private boolean cancels;

    @Mixin
    private NodesCommand.Change change = new NodesCommand.Change();

    @Override
    public Integer call() throws InterruptedException {
        List<Integer> kernels = choose(change.operator.metadata().map());
        String named = Words.count(kernels.size(), "kernel") + ": " + kernels + ".";
        change.operator.amend(
                cancels
                        ? new MetadataChange.Keep(kernels)
                        : new MetadataChange.Retire(kernels, Objects.requireNonNullElse(into, "")));
        return change.watch(
                reports -> cancels || areRetired(kernels, reports), (cancels ? "Keeping " : "Retired ") + named);
    }

    private static boolean areRetired(List<Integer> kernels, AdminReply.Reports reports) {
        Health health = new Health(reports);
        return kernels.stream().allMatch(kernel -> reports.map().isRetired(kernel) && !health.isBeingRetired(kernel));
    }

    private List<Integer> choose(ClusterMap map) {
        String region = choice.region;
        if (region == null) {
            return AbandonCommand.existing(choice.kernels, map);
        }
        if (!map.regions().contains(region)) {
            throw new IllegalArgumentException("there is no kernel in %s: the cluster has some in %s"
                    .formatted(Labels.printable(region), map.regions()));
        }
        return map.liveKernels().stream()
                .filter(seat -> seat.region().equals(region))
                .map(ReplicaSet::kernel)
                .toList();
    }
}
