package dev.vatline.cluster;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How a node's JVM is started. */
final class NodeJvm {
    /** The C library would keep a pool of memory for nearly every thread. */
    static final Map<String, String> ENVIRONMENT = Map.of("MALLOC_ARENA_MAX", "2");

    private static final Pattern INHERITED_OPTIONS = Pattern.compile(
            "-XX:(AOTCache=|\\+UnlockDiagnosticVMOptions|ArchiveRelocationMode=|TieredStopAtLevel=)|-Xlog:aot|-Djava.library.path=");

    /**
     * Each JVM would size its collector for the whole machine, and optimize the same code for a load that it can never
     * be given. With one processor it takes the serial collector, unless the plan names another.
     */
    private static final List<String> CROWD_OPTIONS = List.of(
            "-Xms16m",
            "-XX:MinHeapFreeRatio=40",
            "-Dio.netty.allocator.lowMemory=true",
            "-XX:ActiveProcessorCount=1",
            "-XX:-AlwaysActAsServerClassMachine",
            "-XX:TieredStopAtLevel=1");

    private static final int MOST_WITHOUT_CROWDING = 32;
    private static final int MOST_PER_CORE = 4;

    private NodeJvm() {}

    /** Whether each node has so little of the machine that its JVM must be frugal. */
    static boolean isCrowd(int nodes, int cores) {
        return nodes > Math.max(MOST_WITHOUT_CROWDING, MOST_PER_CORE * cores);
    }

    static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    static List<String> options(ClusterPlan plan) {
        List<String> options = new ArrayList<>(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseCompactObjectHeaders",
                "-Xmx" + plan.heapMebibytes() + "m"));
        options.addAll(optionsOfEveryNode());
        if (isCrowd(plan.nodes(), Runtime.getRuntime().availableProcessors())) {
            options.addAll(CROWD_OPTIONS);
        }
        // The launcher gives this JVM its native libraries and its ahead-of-time cache, which a node can share.
        // A JVM that was told to spend less on compiling, as the tests' are, wants the same of its nodes.
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> INHERITED_OPTIONS.matcher(option).lookingAt())
                .forEach(options::add);
        options.addAll(plan.javaOptions());
        options.addAll(List.of("-cp", classPath()));
        return options;
    }

    private static List<String> optionsOfEveryNode() {
        try (InputStream file = Objects.requireNonNull(NodeJvm.class.getResourceAsStream("node.options"))) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** The launcher names the part of this JVM's class path that a node needs. */
    private static String classPath() {
        String jars = System.getProperty("vatline.node.class.path", System.getProperty("java.class.path"));
        return Stream.of(jars.split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
