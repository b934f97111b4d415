package dev.vatline.cli.docs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** One shell that lasts from command to command, as a reader's does. */
final class Terminal implements AutoCloseable {
    private static final String END = "end of command, status ";

    private final Process shell;

    Terminal(Path folder, Map<String, String> environment) throws IOException {
        ProcessBuilder builder =
                new ProcessBuilder("bash").directory(folder.toFile()).redirectErrorStream(true);
        builder.environment().keySet().removeIf(name -> name.startsWith("VATLINE_"));
        builder.environment().putAll(environment);
        shell = builder.start();
    }

    /** Runs a command that must succeed, and gives what it printed, without colours. */
    String run(String command) throws IOException {
        shell.outputWriter()
                .append("{\n" + command + "\n} </dev/null; echo \"" + END + "$?\"\n")
                .flush();
        StringBuilder output = new StringBuilder();
        String line = shell.inputReader().readLine();
        for (; line != null && !line.contains(END); line = shell.inputReader().readLine()) {
            output.append(line.replaceAll("\\e\\[[0-9;]*m", "")).append('\n');
        }
        assertThat(line).as("$ %s%n%s", command, output).endsWith(END + 0);
        return output.toString();
    }

    @Override
    public void close() {
        shell.descendants().forEach(ProcessHandle::destroyForcibly);
        shell.destroyForcibly();
    }
}
