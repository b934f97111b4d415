package dev.vatline.cli.admin;

import dev.vatline.node.metadata.Labels;
import dev.vatline.node.metadata.MetadataChange;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code vatline resume}. */
@Command(name = "resume", description = "End a pause.")
public final class ResumeCommand implements Runnable {
    @Parameters(paramLabel = "VATS", description = "The name or the prefix, as it was given to `vatline pause`.")
    private String vats = "";

    @Mixin
    private Operator operator = new Operator();

    @Override
    public void run() {
        List<String> paused = operator.metadata().paused();
        if (!paused.contains(vats)) {
            throw new IllegalArgumentException(
                    "no pause was made with " + Labels.printable(vats) + ". " + PauseCommand.describe(paused));
        }
        operator.amendEverywhere(new MetadataChange.Pause(vats, false));
        System.out.println(PauseCommand.describe(operator.metadata().paused()));
    }
}
