package dev.vatline.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A packaged launcher, run in a folder that is also where it keeps its state. */
public record Launcher(Path script, Path folder) {
    public record Ran(int exitCode, String output) {
        JsonNode json() {
            return new JsonMapper().readTree(output.lines().toList().getLast());
        }
    }

    public static Launcher packaged(Path folder) {
        return new Launcher(Path.of(System.getProperty("vatline.launcher")), folder);
    }

    ProcessBuilder command(String line) {
        List<String> command = new ArrayList<>(List.of(script.toString()));
        command.addAll(List.of(line.split(" ", 0)));
        var builder = new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
        builder.environment().put("VATLINE_STATE", folder.toString());
        return builder;
    }

    Ran run(String line) throws IOException, InterruptedException {
        Process process = command(line).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Ran(process.waitFor(), output);
    }

    public Ran succeed(String line) throws IOException, InterruptedException {
        Ran ran = run(line);
        assertThat(ran.exitCode).as("%s:%n%s", line, ran.output).isZero();
        return ran;
    }
}
