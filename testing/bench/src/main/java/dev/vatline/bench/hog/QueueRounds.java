package dev.vatline.bench.hog;

import dev.vatline.api.Promise;
import dev.vatline.bench.overload.Sink;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A vat that floods a queue which its neighbours share. Each round also times a neighbour's use of that queue. */
final class QueueRounds {
    private final Sty sty;
    private final Hog hog;
    private double worstMillis;
    private long timers;

    QueueRounds(Sty sty) {
        this.sty = sty;
        hog = sty.hog("hog", 0);
    }

    Runnable slow() {
        Hog slow = sty.hog("slow", sty.farKernel);
        Hog neighbour = sty.hog("neighbour", sty.farKernel);
        return () -> beside(hog.burden(slow, 50, 1_000), () -> neighbour.echo(new byte[1 << 20]));
    }

    Runnable timers() {
        Hog neighbour = sty.hog("neighbour", 0);
        return () -> {
            timers += 500 * 1_000;
            long fired = beside(
                    hog.setTimers(Duration.ofSeconds(10), 500, 1_000), () -> neighbour.setTimers(Duration.ZERO, 1, 1));
            sty.figures.checkEqual(timers, fired, "timers that had fired by the last");
        };
    }

    Runnable directory() {
        return () -> beside(
                hog.found(100, 500), () -> sty.client.lookup("sink", Sink.class).progress());
    }

    private <T> T beside(Promise<T> flood, Supplier<Promise<?>> use) {
        CompletableFuture<T> ended = sty.client.future(flood);
        while (!ended.isDone()) {
            long startNanos = System.nanoTime();
            sty.await(use.get());
            worstMillis = Math.max(worstMillis, (System.nanoTime() - startNanos) / 1e6);
        }
        sty.figures.put("neighbour_worst_ms", worstMillis);
        return ended.join();
    }
}
