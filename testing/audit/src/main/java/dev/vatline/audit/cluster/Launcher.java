package dev.vatline.audit.cluster;

import dev.vatline.audit.check.LogEvidence;
import dev.vatline.platform.Processes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code ./vatline} for one cluster. */
public final class Launcher {
    /** What a command printed, and how it ended. */
    public record Reply(int exitCode, String output) {}

    private final ChangeRecord changes;
    private final Map<String, String> environment;
    private volatile Path script;

    Launcher(Path script, Path state) {
        this(script, new ChangeRecord(), new ConcurrentHashMap<>());
        set("VATLINE_STATE", state);
    }

    private Launcher(Path script, ChangeRecord changes, Map<String, String> environment) {
        this.script = script;
        this.changes = changes;
        this.environment = environment;
    }

    /** Another release's launcher, for the same cluster. */
    Launcher at(Path other) {
        return new Launcher(other, changes, environment);
    }

    /** Gives later commands to another release's launcher. */
    public void switchTo(Launcher release) {
        script = release.script;
    }

    /** Throws unless this release could take over a node's configuration and data. The first time, it also records its cache. */
    public void check(Node node) {
        run("node", "--check", node.configuration());
    }

    /** Runs a node as an operator would, and records its process where {@code vatline cluster} finds it. */
    public Process start(Node node) {
        try {
            Process started = command("node", node.configuration())
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            node.folder().resolve("node.log").toFile()))
                    .start();
            Disk.write(node.folder().resolve("pid"), Long.toString(started.pid()));
            return started;
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Returns what the command printed, and throws if it failed. */
    public String run(Object... arguments) {
        return outputOf(List.of(arguments), ask(arguments));
    }

    static String succeed(ProcessBuilder command) {
        return outputOf(command.command(), finish(command));
    }

    private static String outputOf(List<?> command, Reply reply) {
        if (reply.exitCode != 0) {
            throw new IllegalStateException(command + " ended with " + reply);
        }
        return reply.output;
    }

    public Reply ask(Object... arguments) {
        Reply reply = finish(command(arguments));
        changes.add(Stream.of(arguments).map(Object::toString).toList(), reply.exitCode == 0);
        return reply;
    }

    /** The cluster's audit log, beside the changes that were asked for here. */
    public LogEvidence readAuditLog() {
        return changes.beside(lastJson(new Reply(0, run("audit-log", "--json"))));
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
            return new Reply(Processes.awaitExit(process), output);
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
