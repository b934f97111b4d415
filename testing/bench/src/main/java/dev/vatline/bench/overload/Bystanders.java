package dev.vatline.bench.overload;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import dev.vatline.bench.calls.Counter;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A vat in each kernel that has nothing to do with the flood, and steady calls to them. */
public final class Bystanders {
    private static final double CALLS_PER_SECOND = 200;
    private static final Duration STALL = Duration.ofMinutes(2);

    private final Client client;
    private final List<Counter> counters;
    private final AtomicLong open = new AtomicLong();
    private final AtomicLong wrong = new AtomicLong();
    private long sent;

    public Bystanders(Client client) {
        this(client, client.clusterMap().kernels().size());
    }

    /** Only in the first {@code kernels}. */
    public Bystanders(Client client, int kernels) {
        this.client = client;
        counters = Results.each(
                client,
                IntStream.range(0, kernels).boxed().toList(),
                kernel -> Promise.of(client.create(
                        "bystander-" + kernel,
                        Counter.class,
                        BENCH.blueprint(Counter.Saved.class).onKernel(kernel))));
    }

    /** The times of the calls to each kernel when nothing else goes on, after as long again to warm up. */
    public List<Latencies> alone(Duration length) {
        long count = (long) (CALLS_PER_SECOND * length.toSeconds());
        call(count, () -> false);
        return call(count, () -> false);
    }

    /** The times of the calls to each kernel while some work runs. */
    public List<Latencies> beside(Runnable work) {
        var ended = CompletableFuture.runAsync(work, Thread.ofPlatform().daemon()::start);
        List<Latencies> latencies = call(Long.MAX_VALUE, ended::isDone);
        ended.join();
        return latencies;
    }

    /** Calls that failed, had a wrong answer or had none. */
    public long wrong() {
        return wrong.get() + open.get();
    }

    private List<Latencies> call(long count, BooleanSupplier stop) {
        List<Latencies> byKernel = counters.stream().map(_ -> new Latencies()).toList();
        OpenLoop.run(CALLS_PER_SECOND, count, stop, (_, scheduledNanos) -> {
            long expected = sent / counters.size() + 1;
            int kernel = (int) (sent++ % counters.size());
            open.incrementAndGet();
            var _ = client.future(counters.get(kernel).increment(new byte[Counter.PAYLOAD_BYTES]))
                    .whenComplete((answer, failure) -> {
                        if (failure == null && answer == expected) {
                            byKernel.get(kernel).record(System.nanoTime() - scheduledNanos);
                        } else {
                            byKernel.get(kernel).recordFailure();
                            wrong.incrementAndGet();
                        }
                        open.decrementAndGet();
                    });
        });
        Results.poll(open::get, left -> left == 0, STALL);
        return byKernel;
    }
}
