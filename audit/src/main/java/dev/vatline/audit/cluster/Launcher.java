package dev.vatline.audit.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code ./vatline} for one cluster. */
public final class Launcher {
    /** What a command printed, and how it ended. */
    public record Reply(int exitCode, String output) {}

    private final Path script;
    private final Map<String, String> environment = new ConcurrentHashMap<>();

    Launcher(Path script, Path state) {
        this.script = script;
        set("VATLINE_STATE", state);
    }

    /** Returns what the command printed, and throws if it failed. */
    public String run(Object... arguments) {
        return succeed(command(arguments));
    }

    static String succeed(ProcessBuilder command) {
        Reply reply = finish(command);
        if (reply.exitCode != 0) {
            throw new IllegalStateException(command.command() + " ended with " + reply);
        }
        return reply.output;
    }

    public Reply ask(Object... arguments) {
        return finish(command(arguments));
    }

    /** The command's JSON, however it ended. It has no fields if none was printed. */
    public JsonNode json(Object... arguments) {
        return lastJson(ask(arguments));
    }

    void set(String variable, Object value) {
        environment.put(variable, value.toString());
    }

    ProcessBuilder command(Object... arguments) {
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(Stream.of(script), Stream.of(arguments))
                .map(Object::toString)
                .toList());
        // The user's own settings must not lead a command to another cluster.
        builder.environment().keySet().removeIf(name -> name.startsWith("VATLINE_"));
        builder.environment().putAll(environment);
        return builder.redirectErrorStream(true);
    }

    static Reply finish(ProcessBuilder builder) {
        try {
            Process process = builder.start();
            String output = process.inputReader().readAllAsString();
            return new Reply(process.onExit().join().exitValue(), output);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    static JsonNode lastJson(Reply reply) {
        return JsonMapper.shared()
                .readTree(reply.output
                        .lines()
                        .filter(line -> line.startsWith("{"))
                        .reduce("{}", (_, last) -> last));
    }
}
