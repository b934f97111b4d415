package dev.vatline.bench.sizes;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.Nodes;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One round of one case: its cluster, its size, and where its figures go. The client's session is in kernel 0. */
record Trial(
        SizesBench.Case subject,
        int round,
        double scale,
        long baseSeed,
        LocalCluster cluster,
        Client client,
        Figures figures,
        Consumer<String> progress) {
    int scaled(int usual) {
        return Math.toIntExact(Math.max(1, Math.round(usual * scale)));
    }

    long seed() {
        return Mix.of(baseSeed, round);
    }

    /** A name that no other trial uses. */
    String name(String word) {
        return subject + "/" + round + "/" + word;
    }

    <T extends Remote> T create(String word, Class<T> type, Blueprint blueprint) {
        return client.await(client.create(name(word), type, blueprint), Results.PATIENCE);
    }

    <T extends @Nullable Object> T await(Promise<T> promise) {
        return client.await(promise, Results.PATIENCE);
    }

    /** Makes calls that are numbered from zero, a few hundred at a time. */
    <T extends @Nullable Object> List<T> each(int count, Function<Integer, Promise<T>> call) {
        return Results.each(client, IntStream.range(0, count).boxed().toList(), call);
    }

    /** Gives the figures {@code KEY_ms}, and {@code KEY_cpu_ms} for all nodes together. */
    void time(String key, Runnable work) {
        long cpuNanos = Nodes.cpuNanos(cluster);
        long startNanos = System.nanoTime();
        work.run();
        put(key + "_ms", (System.nanoTime() - startNanos) / 1e6);
        put(key + "_cpu_ms", (Nodes.cpuNanos(cluster) - cpuNanos) / 1e6);
    }

    /** As {@link #time}, and also gives {@code KEY_per_s}. */
    void rate(String key, long count, Runnable work) {
        long startNanos = System.nanoTime();
        time(key, work);
        put(key + "_per_s", count * 1e9 / (System.nanoTime() - startNanos));
    }

    /** Does something again and again, and gives the median and p99 of its time. */
    void timeEach(String key, int count, IntConsumer work) {
        Latencies latencies = new Latencies();
        for (int number = 0; number < count; number++) {
            long startNanos = System.nanoTime();
            work.accept(number);
            latencies.record(System.nanoTime() - startNanos);
        }
        put(key + "_p50_ms", latencies.millisAt(50));
        put(key + "_p99_ms", latencies.millisAt(99));
    }

    void tell(String news) {
        progress.accept(subject + ", " + news);
    }

    void put(String key, double value) {
        figures.put(subject + "_" + key, value);
    }

    void checkEqual(long expected, long actual, String what) {
        figures.checkEqual(expected, actual, subject + ", " + what);
    }

    /** Checks answers that are numbered from zero. However many are wrong, that is one complaint. */
    <T> void checkEach(List<T> answers, IntFunction<T> expected, String what) {
        long wrong = IntStream.range(0, answers.size())
                .filter(number -> !expected.apply(number).equals(answers.get(number)))
                .count();
        checkEqual(0, wrong, "wrong " + what);
    }
}
