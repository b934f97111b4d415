package dev.vatline.cli.cluster;

import dev.vatline.cluster.RealLoss;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Stack;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;

/** {@code vatline real-loss}. */
@Command(
        name = "real-loss",
        description = {
            "Run a program in a network namespace of its own, where real packets between regions are delayed and dropped, so that TCP sees it.",
            "Example: vatline real-loss ./vatline bench chain --shape far --loss 1"
        })
public final class RealLossCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "WORD",
            showDefaultValue = Visibility.NEVER,
            parameterConsumer = TakeTheRest.class,
            description = "The command.")
    private List<String> command = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        return RealLoss.run(command);
    }

    /** The options after the program's name are its own. */
    static final class TakeTheRest implements IParameterConsumer {
        @Override
        @SuppressWarnings("JdkObsolete") // The interface is picocli's.
        public void consumeParameters(Stack<String> words, ArgSpec parameter, CommandSpec command) {
            parameter.setValue(List.copyOf(words.reversed()));
            words.clear();
        }
    }
}
