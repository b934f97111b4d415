package dev.vatline.bench.hog;

import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.overload.Bystanders;
import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.platform.Processes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * {@link Bystanders} in a process of their own. Beside hundreds of greedy clients, they would time those clients' garbage
 * collections and not the cluster. The process answers on its output, and ends when its input closes.
 */
public final class BystanderProcess implements AutoCloseable {
    private static final Duration CALM = Duration.ofSeconds(2);
    private static final String ANSWER = "answer ";

    private final Process process;
    private final BufferedReader output;

    BystanderProcess(LocalCluster cluster) {
        try {
            process = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "--enable-native-access=ALL-UNNAMED",
                            "-Xmx128m",
                            "-Djava.library.path=" + System.getProperty("java.library.path"),
                            "-cp",
                            System.getProperty("java.class.path"),
                            BystanderProcess.class.getName(),
                            cluster.folder().toString())
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot start the bystanders: " + failure.getMessage(), failure);
        }
        output = process.inputReader(StandardCharsets.UTF_8);
    }

    public static void main(String[] arguments) {
        try (LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
                Client client = Client.connect(cluster.clientOptions("eu").onKernel(0))) {
            Bystanders bystanders = new Bystanders(client);
            awaitSignal();
            answer(bystanders.alone(CALM));
            answer(bystanders.beside(BystanderProcess::awaitSignal));
            System.out.println(ANSWER + bystanders.wrong());
        }
    }

    /** The times of the calls to each kernel while nothing else goes on. The calls go on afterwards. */
    List<Latencies> alone() {
        return ask();
    }

    /** The times of the calls since {@link #alone}. It ends them. */
    List<Latencies> sinceAlone() {
        return ask();
    }

    /** Calls that failed, had a wrong answer or had none. It comes last. */
    long wrong() {
        return Long.parseLong(nextAnswer());
    }

    @Override
    public void close() {
        Processes.awaitExit(process.destroyForcibly());
    }

    private List<Latencies> ask() {
        try {
            process.getOutputStream().write('\n');
            process.getOutputStream().flush();
        } catch (IOException failure) {
            throw new UncheckedIOException("the bystanders have stopped", failure);
        }
        return Stream.of(nextAnswer().split(" ", -1))
                .map(encoded -> {
                    Latencies times = new Latencies();
                    times.merge(Base64.getDecoder().decode(encoded));
                    return times;
                })
                .toList();
    }

    private String nextAnswer() {
        return output.lines()
                .filter(line -> line.startsWith(ANSWER))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("the bystanders have stopped"))
                .substring(ANSWER.length());
    }

    private static void awaitSignal() {
        try {
            if (System.in.read() < 0) {
                Runtime.getRuntime().halt(1);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static void answer(List<Latencies> byKernel) {
        System.out.println(byKernel.stream()
                .map(times -> Base64.getEncoder().encodeToString(times.encode()))
                .collect(Collectors.joining(" ", ANSWER, "")));
    }
}
