package dev.vatline.bench.soak;

import dev.vatline.api.Failure;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Checks and counts the outcomes of the soak's jobs. Any thread can use it. */
final class Outcomes {
    private static final int MOST_EXPLAINED = 5;

    final AtomicLong checked = new AtomicLong();
    final AtomicLong rejected = new AtomicLong();
    final AtomicLong abandoned = new AtomicLong();
    final AtomicLong open = new AtomicLong();
    final AtomicLong wrong = new AtomicLong();
    final Queue<String> explanations = new ConcurrentLinkedQueue<>();

    /** Each of the {@code right} outcomes is a value, or the type of a failure. */
    void expect(String job, CompletableFuture<?> result, Object... right) {
        open.incrementAndGet();
        var _ = result.whenComplete((value, error) -> {
            String seen = error instanceof Failure failure ? failure.type() : String.valueOf(value);
            if (List.of(right).stream().map(String::valueOf).noneMatch(seen::equals)) {
                complain("%s ended with %s, and not one of %s"
                        .formatted(job, error == null ? value : error, List.of(right)));
            }
            rejected.addAndGet(error == null ? 0 : 1);
            checked.incrementAndGet();
            open.decrementAndGet();
        });
    }

    void complain(String explanation) {
        if (wrong.incrementAndGet() <= MOST_EXPLAINED) {
            explanations.add(explanation);
        }
    }
}
