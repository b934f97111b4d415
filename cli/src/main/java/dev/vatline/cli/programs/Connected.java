package dev.vatline.cli.programs;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.cli.ClusterOptions;
import dev.vatline.cli.Json;
import dev.vatline.client.Client;
import dev.vatline.node.metadata.Labels;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that asks the cluster for something as a client, and prints the answer. */
abstract class Connected implements Callable<Integer> {
    private static final int QUIET_SECONDS = 3;

    /** A failure, as {@code --json} prints it. */
    record Failed(Failure.Certainty certainty, String type, String message, String origin) {}

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to wait. What was sent still runs.")
    private int timeoutSeconds = 60;

    @Option(names = "--json", description = "Print one line of JSON, for a failure too.")
    private boolean json;

    private int exitCode = ExitCode.OK;

    abstract void run(Client client) throws IOException;

    @Override
    public final Integer call() throws IOException {
        CommandLine parent = spec.commandLine().getParent();
        // An option such as --connect would go to `vats` itself, and this command would act on another cluster.
        if (parent != null && !parent.getParseResult().matchedOptions().isEmpty()) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(), "options must come after '" + spec.name() + "'");
        }
        try (Client client = Client.connect(cluster.operatorOptions())) {
            run(client);
            return exitCode;
        } catch (Failure failure) {
            if (json) {
                Failed failed = new Failed(failure.certainty(), failure.type(), failure.message(), failure.origin());
                System.out.println(Json.line(Map.of("failure", failed)));
            }
            // A refused jar has a line for each problem. The text is a program's, so it must not steer the terminal.
            String text = failure.message().contains("\n")
                    ? failure.type() + ":\n  " + failure.message().replace("\n", "\n  ")
                    : failure.getMessage();
            System.err.println("vatline: " + text.lines().map(Labels::harmless).collect(Collectors.joining("\n")));
            return ExitCode.SOFTWARE;
        }
    }

    final <T extends @Nullable Object> T await(Client client, Promise<T> promise) {
        CompletableFuture<Void> slow =
                new CompletableFuture<Void>().completeOnTimeout(null, QUIET_SECONDS, TimeUnit.SECONDS);
        var _ = slow.thenRun(
                () -> System.err.println("Still waiting for " + promise + ". 'vatline why' shows what for."));
        try {
            return client.await(promise, timeout());
        } finally {
            slow.cancel(false);
        }
    }

    final ClusterOptions cluster() {
        return cluster;
    }

    final Duration timeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }

    /** As {@link #timeout}, with another default. */
    final Duration timeoutOr(Duration otherwise) {
        return spec.commandLine().getParseResult().hasMatchedOption("--timeout") ? timeout() : otherwise;
    }

    /** For a command that has printed only a part of its answer. */
    final void failInTheEnd() {
        exitCode = ExitCode.SOFTWARE;
    }

    final void print(Object result, String forPeople) {
        System.out.println(json ? Json.line(result) : forPeople);
    }

    /** The cluster's time, if some word is a JSON object. Zero is no date. */
    final long dateOfJson(Client client, List<String> words) {
        try {
            return words.stream().anyMatch(word -> word.contains("{"))
                    ? await(client, client.frontDesk().nowMillis())
                    : 0;
        } catch (Failure failure) {
            if (failure.type().equals("UnknownMethod")) {
                return 0;
            }
            throw failure;
        }
    }
}
