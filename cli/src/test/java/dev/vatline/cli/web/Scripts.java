package dev.vatline.cli.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the JavaScript tests in {@code src/test/js} against a cluster. Where their tools are not installed they are
 * skipped, with a line that says so, unless {@code VATLINE_SKIP_NOTHING} is set.
 */
public final class Scripts {
    private static final Path FOLDER = Path.of("src/test/js").toAbsolutePath();

    private Scripts() {}

    /** Runs one file of tests. It finds the cluster in the variables that {@code vatline env} sets. */
    public static void run(LocalCluster cluster, String file) throws IOException, InterruptedException {
        run(cluster, file, Map.of());
    }

    /** For tests that call {@code startBrowser}. */
    public static void runWithBrowser(LocalCluster cluster, String file) throws IOException, InterruptedException {
        require(file, find("certutil").isPresent(), "certutil (apt install libnss3-tools)");
        Optional<Path> browser = find("chromium", "chromium-browser", "google-chrome");
        require(file, browser.isPresent(), "Chromium (apt install chromium)");
        run(cluster, file, Map.of("VATLINE_BROWSER", browser.orElseThrow().toString()));
    }

    /** Skips a test whose tool is missing, unless nothing may be skipped. */
    public static void require(String test, boolean isThere, String tool) {
        if (!isThere) {
            String message = "SKIPPED " + test + ", which needs " + tool;
            // Makes a missing tool fail the build. Off, so that the tests run without Node.js or a browser. CI turns it
            // on. Its gain was not measured. See journal/design/switches.md.
            assertThat(System.getenv("VATLINE_SKIP_NOTHING")).as(message).isNull();
            System.err.println(message);
            abort(message);
        }
    }

    public static Optional<Path> find(String... names) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .flatMap(folder -> Stream.of(names).map(name -> Path.of(folder, name)))
                .filter(Files::isExecutable)
                .findFirst();
    }

    static void run(LocalCluster cluster, String file, Map<String, String> more)
            throws IOException, InterruptedException {
        require(file, find("node").isPresent(), "Node.js 20 or later");
        require(
                file,
                Files.isDirectory(FOLDER.resolve("node_modules")),
                "its packages (npm ci --prefix cli/src/test/js)");
        Path output = Files.createTempFile("vatline-script", ".log");
        var builder = new ProcessBuilder("node", "--test-reporter=spec", file)
                .directory(FOLDER.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        builder.environment().putAll(environment(cluster));
        builder.environment().putAll(more);
        Process node = builder.start();
        try {
            boolean isOver = node.waitFor(3, TimeUnit.MINUTES);
            String report = Files.readString(output);
            assertThat(isOver && node.exitValue() == 0).as(report).isTrue();
            assertThat(report).containsPattern("pass [1-9]");
        } finally {
            node.descendants().forEach(ProcessHandle::destroyForcibly);
            node.destroyForcibly();
            Files.delete(output);
        }
    }

    private static Map<String, String> environment(LocalCluster cluster) {
        ClientOptions options = cluster.operatorOptions();
        return Map.of(
                "VATLINE_WEB", joined(cluster.nodes().stream().map(node -> node.web())),
                "VATLINE_CONNECT", joined(options.addresses().stream()),
                "VATLINE_TOKEN", options.token(),
                "VATLINE_AUTHORITY", String.valueOf(options.authority()),
                "NODE_EXTRA_CA_CERTS", String.valueOf(options.authority()),
                "VATLINE_LAUNCHER", System.getProperty("vatline.launcher"));
    }

    private static String joined(Stream<?> items) {
        return items.map(Object::toString).collect(Collectors.joining(","));
    }
}
