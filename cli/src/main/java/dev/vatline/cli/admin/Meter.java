package dev.vatline.cli.admin;

import dev.vatline.node.diagnosis.Words;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Shows long work on standard error, now and then. */
public final class Meter {
    private final int periodSeconds;
    private long shownNanos = System.nanoTime();

    public Meter(int periodSeconds) {
        this.periodSeconds = periodSeconds;
    }

    public void show(Supplier<String> line) {
        if (System.nanoTime() - shownNanos >= TimeUnit.SECONDS.toNanos(periodSeconds)) {
            shownNanos = System.nanoTime();
            System.err.println(line.get());
        }
    }

    /** Counts bytes toward a known total. */
    LongConsumer toward(String doing, long totalBytes) {
        AtomicLong doneBytes = new AtomicLong();
        return bytes -> {
            doneBytes.addAndGet(bytes);
            show(() -> doing + ": " + Words.size(doneBytes.get()) + " of " + Words.size(totalBytes));
        };
    }
}
