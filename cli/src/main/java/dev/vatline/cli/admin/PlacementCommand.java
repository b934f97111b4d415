package dev.vatline.cli.admin;

import dev.vatline.node.admin.Health;
import dev.vatline.node.metadata.Layout;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Placement;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code vatline placement}. */
@Command(
        name = "placement",
        description = {
            "Show where a running cluster keeps its kernels' replicas, or move them while it serves.",
            "",
            "Leave the configuration files as they are: they describe the cluster as it was founded."
        })
public final class PlacementCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "PLACEMENT", description = "region or spread.")
    private @Nullable String wanted;

    @Mixin
    private NodesCommand.Change change = new NodesCommand.Change();

    @Override
    public Integer call() throws InterruptedException {
        if (wanted == null) {
            System.out.println(describe(change.operator.metadata().layout()));
            return 0;
        }
        Placement placement = parse(wanted);
        change.operator.amend(new MetadataChange.Place(placement));
        return change.watch(
                reports -> reports.placement() == placement
                        && new Health(reports).misplaced() == 0
                        && reports.map().kernels().stream()
                                .allMatch(seat -> seat.leaving().isEmpty()),
                "The placement is " + placement.text() + ": " + placement.terms() + ".");
    }

    static Placement parse(String text) {
        return Placement.CHOICES.stream()
                .filter(choice -> choice.text().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the placement must be region or spread"));
    }

    private static String describe(Layout layout) {
        return layout.replicas() == 1
                ? "Each kernel has one replica, and is lost with its node's disk."
                : "The placement is " + layout.placement().text() + ": "
                        + layout.placement().terms() + ".";
    }
}
