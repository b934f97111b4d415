package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.client.Client;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** An unrelated vat that a client of its own calls at a steady rate, to show what a case's load does to others. */
final class Bystander {
    private static final int CALLS_PER_SECOND = 200;

    private Bystander() {}

    /** Does some work, and gives the figure {@code KEY_neighbour_p99_ms}. */
    static void during(Trial trial, String key, int kernel, Runnable work) {
        Latencies latencies = new Latencies();
        AtomicBoolean isOver = new AtomicBoolean();
        AtomicLong wrong = new AtomicLong();
        try (Client client = Client.connect(trial.cluster().clientOptions("eu").onKernel(0))) {
            Adder adder = client.await(
                    client.create(
                            trial.name("beside/" + key),
                            Adder.class,
                            BENCH.blueprint(Adder.Saved.class, 0).onKernel(kernel)),
                    Results.PATIENCE);
            var calls = CompletableFuture.runAsync(
                    () -> OpenLoop.run(CALLS_PER_SECOND, Long.MAX_VALUE, isOver::get, (number, dueNanos) -> {
                        var _ = client.future(adder.add(1)).whenComplete((total, failure) -> {
                            latencies.record(System.nanoTime() - dueNanos);
                            wrong.addAndGet(failure == null && total == number + 1 ? 0 : 1);
                        });
                    }),
                    Thread.ofPlatform().daemon()::start);
            try {
                work.run();
            } finally {
                isOver.set(true);
                calls.join();
            }
            client.await(adder.add(0), Results.PATIENCE);
            trial.checkEqual(0, wrong.get(), "the neighbour's wrong answers");
        }
        trial.put(key + "_neighbour_p99_ms", latencies.millisAt(99));
    }
}
