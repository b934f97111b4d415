package dev.vatline.audit.drive;

import dev.vatline.client.ClientOptions;
import dev.vatline.platform.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A local cluster of the audit's own, run only through the launcher. */
final class Cluster implements AutoCloseable {
    static final List<String> NODES = List.of("eu-1", "eu-2", "eu-3");
    static final int KERNELS = 6;
    static final int HARD_CAP_BYTES = 512 * 1024;

    private static final String SETTINGS = """

            [limits]
            soft = "32KiB"
            hard = "512KiB"
            slowest_per_second = "128KiB"

            [tuning]
            session_lifetime = "40s"
            lasting_session_lifetime = "40s"
            idempotency_lifetime = "40s"
            """;

    private record Reply(int exitCode, String output) {}

    private final Path launcher;
    private final Path folder;

    Cluster(Path launcher, Path folder) {
        this.launcher = launcher;
        this.folder = folder;
    }

    void start() throws IOException {
        run("cluster", "up", "--nodes", "3", "--kernels-per-node", "2");
        run("cluster", "stop", "eu");
        for (String node : NODES) {
            Files.writeString(
                    folder.resolve("cluster/nodes/" + node + "/node.toml"), SETTINGS, StandardOpenOption.APPEND);
        }
        run("cluster", "restart", "eu");
        run("status", "--wait", "90");
    }

    /** Returns what the command printed, and throws if it failed. */
    String run(String... arguments) {
        Reply reply = ask(arguments);
        if (reply.exitCode != 0) {
            throw new IllegalStateException(
                    "vatline " + String.join(" ", arguments) + " exited with " + reply.exitCode + ":\n" + reply.output);
        }
        return reply.output;
    }

    /** The status, whatever is wrong. It has no fields if the cluster cannot be reached. */
    JsonNode status() {
        String json = ask("status", "--json")
                .output
                .lines()
                .filter(line -> line.startsWith("{"))
                .findFirst()
                .orElse("{}");
        return JsonMapper.shared().readTree(json);
    }

    ClientOptions clientOptions() throws IOException {
        List<Address> addresses = Pattern.compile("127\\.0\\.0\\.1:\\d+")
                .matcher(run("env")
                        .lines()
                        .filter(line -> line.contains("VATLINE_CONNECT"))
                        .findFirst()
                        .orElseThrow())
                .results()
                .map(match -> Address.parse(match.group()))
                .toList();
        String token = Files.readString(folder.resolve("cluster/token")).strip();
        return ClientOptions.of(addresses, folder.resolve("cluster/authority.pem"), token)
                .withPatience(Stage.PATIENCE);
    }

    List<String> loggedErrors(String node) throws IOException {
        return Files.readAllLines(folder.resolve("cluster/nodes/" + node + "/node.log")).stream()
                .filter(line -> line.contains("] ERROR "))
                .toList();
    }

    void delete() {
        run("cluster", "down", "--delete");
    }

    @Override
    public void close() {
        ask("cluster", "down");
    }

    private Reply ask(String... arguments) {
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(Stream.of(launcher.toString()), Stream.of(arguments))
                .toList());
        // The user's own settings must not lead a command to another cluster.
        builder.environment().keySet().removeIf(name -> name.startsWith("VATLINE_"));
        builder.environment().put("VATLINE_STATE", folder.toString());
        try {
            Process process = builder.redirectErrorStream(true).start();
            String output = process.inputReader().readAllAsString();
            return new Reply(process.onExit().join().exitValue(), output);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
