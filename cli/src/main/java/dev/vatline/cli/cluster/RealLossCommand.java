package dev.vatline.cli.cluster;

import dev.vatline.cluster.RealLoss;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;

/** {@code vatline real-loss}. */
@Command(
        name = "real-loss",
        description = {
            "Run a program in a network namespace of its own, where real packets between regions are delayed and dropped, so that TCP sees it.",
            "Example: vatline real-loss ./vatline bench chain --shape far --loss 1"
        },
        modelTransformer = RealLossCommand.PassOptionsOn.class)
public final class RealLossCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "WORD", showDefaultValue = Visibility.NEVER, description = "The command.")
    private List<String> command = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        return RealLoss.run(command);
    }

    static final class PassOptionsOn implements IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec command) {
            command.parser().stopAtPositional(true);
            return command;
        }
    }
}
