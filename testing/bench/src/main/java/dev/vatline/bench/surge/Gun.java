package dev.vatline.bench.surge;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.calls.Counter;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Fires volleys of calls at counters of its own. One thread at a time may fire it.
 *
 * @param volley its future completes with the volley's last answer
 * @param right how many answers have been right
 */
record Gun(Supplier<CompletableFuture<?>> volley, LongSupplier right) {
    static final int VOLLEY_CALLS = 32;

    private static final int COUNTERS = 4;

    static Gun inVat(Client client, int number, int kernel, int targetKernel) {
        Source source = client.await(client.create(
                "source-" + number,
                Source.class,
                BENCH.blueprint(Source.Saved.class, counters(client, number, targetKernel))
                        .onKernel(kernel)));
        return new Gun(
                () -> client.future(source.fire(VOLLEY_CALLS)), () -> client.await(source.right(), Results.PATIENCE));
    }

    static Gun inClient(Client client, int number, int targetKernel) {
        List<Counter> counters = counters(client, number, targetKernel);
        AtomicLong sent = new AtomicLong();
        AtomicLong right = new AtomicLong();
        Supplier<CompletableFuture<?>> call = () -> {
            long serial = sent.getAndIncrement();
            return client.future(counters.get((int) (serial % COUNTERS)).increment(new byte[Counter.PAYLOAD_BYTES]))
                    .thenAccept(count -> right.addAndGet(count == serial / COUNTERS + 1 ? 1 : 0));
        };
        Supplier<CompletableFuture<?>> volley = () -> {
            for (int before = 1; before < VOLLEY_CALLS; before++) {
                var _ = call.get();
            }
            return call.get();
        };
        return new Gun(volley, right::get);
    }

    private static List<Counter> counters(Client client, int number, int kernel) {
        Counter first = client.create(
                "counters-" + number,
                Counter.class,
                BENCH.blueprint(Counter.Saved.class).onKernel(kernel));
        return Stream.generate(first::sibling).limit(COUNTERS).toList().stream()
                .map(client::await)
                .toList();
    }
}
