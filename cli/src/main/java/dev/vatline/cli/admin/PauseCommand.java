package dev.vatline.cli.admin;

import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code vatline pause}. */
@Command(
        name = "pause",
        description = {
            "Stop vats from taking turns, until `vatline resume`. Their calls wait in order.",
            "",
            "It exits with 1 if a node has not confirmed the pause. With no argument, it lists the pauses."
        })
public final class PauseCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "VATS", description = "A name, or a prefix that ends in *.")
    private @Nullable String vats;

    @Mixin
    private Operator operator = new Operator();

    @Override
    public Integer call() {
        boolean isEverywhere = vats == null || operator.amendEverywhere(new MetadataChange.Pause(vats, true));
        System.out.println(describe(operator.metadata().paused()));
        return isEverywhere ? 0 : 1;
    }

    static String describe(List<String> paused) {
        return paused.isEmpty() ? "Nothing is paused." : "Paused: " + Labels.printable(String.join(", ", paused));
    }
}
