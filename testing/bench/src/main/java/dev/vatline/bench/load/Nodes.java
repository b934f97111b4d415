package dev.vatline.bench.load;

import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.cluster.LocalNode;
import dev.vatline.kernel.Census;
import java.io.File;
import java.io.FileFilter;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the benchmarks read from a local cluster's processes. */
public final class Nodes {
    private static final Duration RETIREMENT_STALL = Duration.ofSeconds(20);

    private Nodes() {}

    /** Runs a measurement. If a node dies by itself, that ends the client and the run, with the node's last words. */
    public static Figures whileAlive(LocalCluster cluster, Client client, Supplier<Figures> measurement) {
        AtomicReference<@Nullable String> death = new AtomicReference<>();
        try (ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor()) {
            Runnable look = () -> cluster.nodes().stream()
                    .filter(node -> !node.isRunning())
                    .findFirst()
                    .ifPresent(node -> {
                        death.set(node.name() + " died: " + node.lastWords());
                        client.abort();
                    });
            var _ = watcher.scheduleWithFixedDelay(look, 1, 1, TimeUnit.SECONDS);
            return measurement.get();
        } catch (RuntimeException failure) {
            throw death.get() == null ? failure : new IllegalStateException(death.get());
        }
    }

    /** Of all nodes, followers included. */
    public static long cpuNanos(LocalCluster cluster) {
        return cluster.nodes().stream()
                .mapToLong(node -> node.cpuTime().toNanos())
                .sum();
    }

    /** Waits for the promise tables to empty, and returns how many entries stay. */
    public static long checkAtRest(LocalCluster cluster, Figures figures) {
        cluster.awaitServing(Results.PATIENCE);
        long entries = Results.poll(
                () -> cluster.censuses().stream()
                        .mapToLong(Census::promiseEntries)
                        .sum(),
                count -> count == 0,
                RETIREMENT_STALL);
        figures.checkEqual(0, entries, "entries in the promise tables at rest");
        figures.checkEqual(
                0, cluster.censuses().stream().mapToLong(Census::anomalies).sum(), "frames that named nothing");
        return entries;
    }

    /** A file or folder that the node deletes meanwhile counts as empty. */
    public static long diskBytes(LocalNode node) {
        return bytes(node.dataFolder().toFile(), _ -> true);
    }

    /** Leaves out the segments of its logs, which grow until each checkpoint. */
    public static long diskBytesWithoutLogs(LocalNode node) {
        return bytes(node.dataFolder().toFile(), file -> !file.getName().startsWith("log-"));
    }

    private static long bytes(File file, FileFilter counted) {
        File[] children = file.listFiles(counted);
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(child -> bytes(child, counted)).sum();
    }
}
