package dev.vatline.bench.load;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Waits for results, but never for ever: a benchmark that hangs must say so. */
public final class Results {
    public static final Duration PATIENCE = Duration.ofMinutes(5);

    private static final int WINDOW = 512;
    private static final Duration POLL = Duration.ofMillis(100);

    private Results() {}

    /** Makes a call for each item, a few hundred at a time, and returns their values in order. */
    public static <I, T extends @Nullable Object> List<T> each(
            Client client, List<I> items, Function<I, Promise<T>> call) {
        return inWindow(WINDOW, items, call, result -> client.await(result, PATIENCE));
    }

    /** As {@link #each}, for any kind of call, with this many under way. */
    public static <I, R, T extends @Nullable Object> List<T> inWindow(
            int size, List<I> items, Function<I, R> call, Function<R, T> await) {
        List<T> values = new ArrayList<>(items.size());
        ArrayDeque<R> window = new ArrayDeque<>();
        for (I item : items) {
            if (window.size() == size) {
                values.add(await.apply(window.remove()));
            }
            window.add(call.apply(item));
        }
        window.forEach(result -> values.add(await.apply(result)));
        return values;
    }

    /** Asks until the answer is final, or has stayed the same for {@code stall}. Returns the last answer. */
    public static <T> T poll(Supplier<T> ask, Predicate<T> isFinal, Duration stall) {
        T answer = ask.get();
        long changedNanos = System.nanoTime();
        while (!isFinal.test(answer) && System.nanoTime() - changedNanos < stall.toNanos()) {
            OpenLoop.sleepUntil(System.nanoTime() + POLL.toNanos());
            T next = ask.get();
            if (!next.equals(answer)) {
                changedNanos = System.nanoTime();
            }
            answer = next;
        }
        return answer;
    }
}
