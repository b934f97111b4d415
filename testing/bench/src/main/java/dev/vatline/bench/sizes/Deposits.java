package dev.vatline.bench.sizes;

import dev.vatline.bench.load.Latencies;
import dev.vatline.bench.load.Mix;
import dev.vatline.bench.load.OpenLoop;
import dev.vatline.bench.load.Results;
import dev.vatline.bench.load.Zipf;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** Deposits at a steady rate, in accounts that are drawn by Zipf's law. */
final class Deposits {
    private static final int PER_SECOND = 3000;

    private Deposits() {}

    /** Does some work under deposits, waits for their answers, and gives their number and times as {@code KEY_...}. */
    static void during(Trial trial, Accounts accounts, String key, Runnable work) {
        Latencies latencies = new Latencies();
        AtomicBoolean isOver = new AtomicBoolean();
        AtomicLong sent = new AtomicLong();
        AtomicLong right = new AtomicLong();
        AtomicReference<String> firstFailure = new AtomicReference<>("");
        long seed = Mix.of(trial.seed(), key.hashCode());
        var traffic = CompletableFuture.runAsync(
                () -> OpenLoop.run(PER_SECOND, Long.MAX_VALUE, isOver::get, (number, dueNanos) -> {
                    sent.incrementAndGet();
                    var _ = accounts.deposit(Zipf.rank(accounts.count(), Mix.of(seed, number)))
                            .whenComplete((isRight, failure) -> {
                                if (failure != null) {
                                    firstFailure.compareAndSet("", ", as with " + failure);
                                    latencies.recordFailure();
                                    return;
                                }
                                right.addAndGet(isRight ? 1 : 0);
                                latencies.record(System.nanoTime() - dueNanos);
                            });
                }),
                Thread.ofPlatform().daemon()::start);
        try {
            work.run();
        } finally {
            isOver.set(true);
            traffic.join();
        }
        long answered = Results.poll(latencies::count, count -> count == sent.get(), Results.PATIENCE);
        trial.checkEqual(sent.get(), answered, key + ": deposits that were answered");
        trial.checkEqual(0, answered - right.get(), key + ": wrong answers" + firstFailure.get());
        trial.put(key + "_deposits", (double) sent.get());
        trial.put(key + "_p50_ms", latencies.millisAt(50));
        trial.put(key + "_p99_ms", latencies.millisAt(99));
        trial.put(key + "_worst_ms", latencies.millisAt(100));
        trial.tell("%s: %d of %d deposits were right, with a p99 of %.0f ms"
                .formatted(key, right.get(), sent.get(), latencies.millisAt(99)));
    }
}
