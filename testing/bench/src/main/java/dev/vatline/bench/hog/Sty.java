package dev.vatline.bench.hog;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.bench.load.Figures;
import dev.vatline.bench.load.Results;
import dev.vatline.bench.overload.Sink;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.cluster.LocalCluster;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What all kinds of hog need: the cluster, a client in kernel 0, and a sink in the farthest kernel. */
final class Sty {
    private static final int ENVELOPE_BYTES = 1 << 10;

    final LocalCluster cluster;
    final ClientOptions options;
    final Client client;
    final long seed;

    /** Of the content of a message that these nodes still accept. */
    final int largestBytes;

    final int kernels;
    final int farKernel;
    final Sink sink;
    final Figures figures = new Figures();

    /** How many messages the sink should have had. */
    final AtomicLong sent = new AtomicLong();

    private int producers;

    Sty(LocalCluster cluster, ClientOptions options, Client client, int valueBytes, long seed) {
        this.largestBytes = valueBytes - ENVELOPE_BYTES;
        this.cluster = cluster;
        this.options = options;
        this.client = client;
        this.seed = seed;
        kernels = client.clusterMap().kernels().size();
        farKernel = kernels - 1;
        sink = client.await(client.create(
                "sink", Sink.class, BENCH.blueprint(Sink.Saved.class, seed).onKernel(farKernel)));
    }

    /** A number by which the sink tells one sender from the others. */
    int newProducer() {
        return producers++;
    }

    Hog hog(String name, int kernel) {
        return client.create(
                name,
                Hog.class,
                BENCH.blueprint(HogVat.class, seed, newProducer()).onKernel(kernel));
    }

    List<Hog> hogs(int count, IntUnaryOperator kernel) {
        return Results.each(
                client,
                IntStream.range(0, count).boxed().toList(),
                number -> Promise.of(hog("hog-" + number, kernel.applyAsInt(number))));
    }

    <T extends @Nullable Object> T await(Promise<T> promise) {
        return client.await(promise, Results.PATIENCE);
    }

    void expectFailure(List<String> types, Runnable work) {
        try {
            work.run();
            figures.check(false, "a call that should have failed with one of " + types + " succeeded");
        } catch (Failure failure) {
            figures.check(
                    types.stream().anyMatch(failure.type()::contains),
                    "expected one of " + types + ", found " + failure);
        }
    }

    /** Waits until the sink has had all that was sent, whole and in order. */
    void awaitSink() {
        Sink.Progress end =
                Results.poll(() -> await(sink.progress()), seen -> seen.taken() >= sent.get(), Results.PATIENCE);
        figures.checkEqual(sent.get(), end.taken(), "messages delivered");
        figures.checkEqual(0, end.outOfOrder() + end.damaged(), "messages out of order or damaged");
    }
}
