package dev.vatline.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs {@code vatline demo} as a user does. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class DemoIT {
    private static final Pattern NODE = Pattern.compile("\\(pid (\\d+)\\)");

    private Process demo;

    @AfterEach
    void stop() {
        demo.destroyForcibly();
    }

    @Test
    void tellsTheWholeStoryAndLeavesNothingRunning() throws Exception {
        List<ProcessHandle> nodes = start("--chains", "2");
        String output = readUntil("The cluster is stopped");

        assertThat(demo.waitFor()).as(output).isZero();
        assertThat(output)
                .containsSubsequence(
                        "ok  bob's account shows: +200.00",
                        "ok  dan's account shows, in order: +1.00 +3,000.00",
                        "back to the client, is 440 ms",
                        "ok  eve is debited",
                        "kill -9",
                        "That was all of asia",
                        "ok  one credit in fay's account: +125.00",
                        "starts again on empty disks",
                        "ok  money is conserved",
                        "ok  entries in the promise tables of all kernels: 0")
                .containsPattern("median +[\\d.]+ ms +[\\d.]+ +[\\d.]+ ms +[\\d.]+ +[\\d.]+ ms");
        assertThat(nodes).as(output).hasSize(9).noneMatch(ProcessHandle::isAlive);
    }

    @Test
    void stopsItsNodesWhenItIsInterrupted() throws Exception {
        List<ProcessHandle> nodes = start();
        String output = readUntil("Ten-hop chains");

        // The JVM treats this as it does Ctrl-C, which a process started in the background may be set to ignore.
        demo.toHandle().destroy();

        String rest = readUntil("The cluster is stopped");
        assertThat(demo.waitFor()).isNotZero();
        assertThat(rest).doesNotContain("Exception", "wrong answer", "checks passed");
        assertThat(nodes).as(output).hasSize(9).noneMatch(ProcessHandle::isAlive);
    }

    private List<ProcessHandle> start(String... options) throws IOException {
        List<String> command = new ArrayList<>(List.of(System.getProperty("vatline.launcher"), "demo"));
        command.addAll(List.of(options));
        demo = new ProcessBuilder(command).redirectErrorStream(true).start();
        // A handle knows when its process began. A bare id can be given to another once the demo has killed a node.
        return NODE.matcher(readUntil("Serving after"))
                .results()
                .map(found -> ProcessHandle.of(Long.parseLong(found.group(1))).orElseThrow())
                .toList();
    }

    private String readUntil(String text) throws IOException {
        StringBuilder output = new StringBuilder();
        BufferedReader lines = demo.inputReader();
        for (String line = lines.readLine(); line != null; line = line.contains(text) ? null : lines.readLine()) {
            output.append(line).append('\n');
        }
        return output.toString();
    }
}
