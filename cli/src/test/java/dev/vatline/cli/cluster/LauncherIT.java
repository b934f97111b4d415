package dev.vatline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a freshly installed launcher on a JDK whose {@code java} prints its arguments. */
class LauncherIT {
    @TempDir
    Path home;

    @BeforeEach
    void install() throws IOException {
        Files.copy(Path.of(System.getProperty("vatline.launcher")), home.resolve("vatline"));
        Files.createDirectories(home.resolve("lib"));
        Files.createDirectories(home.resolve("jdk/bin"));
        Files.writeString(home.resolve("jdk/release"), "JAVA_VERSION=\"25\"\n");
        writeTool("javac", "");
        writeTool("java", "printf '%s\\n' \"$@\"");
    }

    @Test
    void aNodeStartsWithoutRecordingACache() throws Exception {
        assertThat(outputOf(start("", "node", "node.toml"))).endsWith("dev.vatline.cli.Main", "node", "node.toml");
        assertThat(home.resolve("cache")).doesNotExist();
    }

    @Test
    void aNodesClassPathHasNoTestingToolsAndBeginsThatOfACommand() throws Exception {
        for (String module : List.of("bench", "node", "oracle", "simulator")) {
            Files.createFile(home.resolve("lib/vatline-" + module + "-1.jar"));
        }
        String node = home.toRealPath().resolve("lib/vatline-node-1.jar").toString();

        assertThat(outputOf(start("", "node", "node.toml"))).containsSequence("-cp", node);
        assertThat(outputOf(start("", "sim")))
                .contains("-Dvatline.node.class.path=" + node)
                .anyMatch(jars -> jars.startsWith(node + ":") && jars.contains("vatline-simulator"));
    }

    @Test
    void javaOptionsAreSplitAtAnyWhiteSpaceOutsideQuotes() throws Exception {
        assertThat(outputOf(start(" -Xmx300m\r\n-Da=\"b c\"\t'-Dd=\"*\"'\n", "status")))
                .endsWith("-Xmx300m", "-Da=b c", "-Dd=\"*\"", "dev.vatline.cli.Main", "status");
        assertThat(outputOf(start("-Da=\"b", "status")))
                .containsExactly("vatline: VATLINE_JAVA_OPTIONS has a quote that is not closed.");
    }

    @Test
    void aCacheIsRecordedWithTheUsersOptionsAndNoMachineCode() throws Exception {
        assertThat(start("-Xmx300m", "prepare").waitFor()).isOne();

        try (Stream<Path> files = Files.list(home.resolve("cache"))) {
            Path log = files.filter(file -> file.toString().endsWith(".log"))
                    .findAny()
                    .orElseThrow();
            assertThat(Files.readAllLines(log)).contains("-Xmx300m", "-XX:-AOTAdapterCaching");
        }
    }

    @Test
    void aSignalToTheLauncherEndsItsRecordingToo() throws Exception {
        writeTool("java", "echo $$ >pid; kill -TERM $PPID; exec sleep 3600");

        assertThat(start("", "prepare").waitFor()).isEqualTo(143);
        assertThat(ProcessHandle.of(
                        Long.parseLong(Files.readString(home.resolve("pid")).strip())))
                .isEmpty();
    }

    private void writeTool(String name, String line) throws IOException {
        Path tool = Files.writeString(home.resolve("jdk/bin").resolve(name), "#!/bin/sh\n" + line + "\n");
        Files.setPosixFilePermissions(tool, PosixFilePermissions.fromString("rwx------"));
    }

    private Process start(String javaOptions, String... arguments) throws IOException {
        var builder = new ProcessBuilder(Stream.concat(Stream.of("bash", "vatline"), Stream.of(arguments))
                        .toList())
                .directory(home.toFile())
                .redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", home.resolve("jdk").toString());
        builder.environment().put("VATLINE_JAVA_OPTIONS", javaOptions);
        return builder.start();
    }

    private static List<String> outputOf(Process process) throws IOException {
        return process.inputReader().readAllLines();
    }
}
