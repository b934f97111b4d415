package dev.vatline.bench.overload;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.bench.calls.Counter;
import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A vat in each kernel that has nothing to do with the flood, and steady calls to them. */
final class Bystanders {
    static final double CALLS_PER_SECOND = 200;

    private static final Duration STALL = Duration.ofMinutes(2);

    private final Client client;
    private final List<Counter> counters;
    private final AtomicLong open = new AtomicLong();
    private final AtomicLong wrong = new AtomicLong();
    private long sent;

    Bystanders(Client client) {
        this.client = client;
        counters = Results.each(
                client,
                IntStream.range(0, client.clusterMap().kernels().size()).boxed().toList(),
                kernel -> Promise.of(client.create(
                        "bystander-" + kernel,
                        Counter.class,
                        Blueprint.of(Counter.Saved.class).onKernel(kernel))));
    }

    /** Makes up to {@code count} calls, and waits for their answers. */
    Latencies call(long count, BooleanSupplier stop) {
        Latencies latencies = new Latencies();
        OpenLoop.run(CALLS_PER_SECOND, count, stop, (_, scheduledNanos) -> {
            long expected = sent / counters.size() + 1;
            Counter counter = counters.get((int) (sent++ % counters.size()));
            open.incrementAndGet();
            var _ = client.future(counter.increment(new byte[Counter.PAYLOAD_BYTES]))
                    .whenComplete((answer, failure) -> {
                        if (failure == null && answer == expected) {
                            latencies.record(System.nanoTime() - scheduledNanos);
                        } else {
                            latencies.recordFailure();
                            wrong.incrementAndGet();
                        }
                        open.decrementAndGet();
                    });
        });
        Results.poll(open::get, left -> left == 0, STALL);
        return latencies;
    }

    /** Calls that failed, had a wrong answer or had none. */
    long wrong() {
        return wrong.get() + open.get();
    }
}
