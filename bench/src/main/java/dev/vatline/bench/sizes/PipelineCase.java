package dev.vatline.bench.sizes;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A deep pipeline, in which each call is aimed at the result of the one before. It is sent by a vat, by a client's
 * {@code together} block, and by a client call by call. Its calls all run in one kernel, or each in the next of a ring.
 */
public final class PipelineCase {
    private static final int DEPTH = 1000;

    /** One of a ring of objects. */
    public interface Stop extends Remote {
        /** Refuses a number that is not above the last that this stop has seen. */
        Stop next(long number);

        /** The last number that this stop has seen, and how many. */
        Promise<List<Long>> seen();

        Promise<Void> leadTo(Stop next);

        /** Sends a pipeline to another stop. */
        Promise<List<Long>> send(Stop start, int depth);
    }

    /** A stop in a vat. */
    public static final class Saved extends Durable<Void> implements Stop {
        private @Nullable Stop next;
        private long last = -1;
        private long count;

        @Override
        public Stop next(long number) {
            if (number <= last) {
                throw new Refusal(number + " came after " + last);
            }
            last = number;
            count++;
            return Objects.requireNonNull(next);
        }

        @Override
        public Promise<List<Long>> seen() {
            return Promise.of(List.of(last, count));
        }

        @Override
        public Promise<Void> leadTo(Stop stop) {
            next = stop;
            return Promise.done();
        }

        @Override
        public Promise<List<Long>> send(Stop start, int depth) {
            return pipeline(start, depth);
        }
    }

    private PipelineCase() {}

    static void run(Trial trial) {
        int depth = trial.scaled(DEPTH);
        Stop sender = stop(trial, "sender", 0);
        for (List<Integer> kernels : List.of(List.of(1), List.of(1, 2, 0))) {
            time(trial, "vat", kernels, depth, start -> sender.send(start, depth));
            time(trial, "together", kernels, depth, start -> trial.client().together(() -> pipeline(start, depth)));
            time(trial, "by_call", kernels, depth, start -> pipeline(start, depth));
        }
    }

    private static void time(
            Trial trial, String source, List<Integer> kernels, int depth, Function<Stop, Promise<List<Long>>> send) {
        String key = source + (kernels.size() == 1 ? "_local" : "_ring");
        List<Stop> ring = kernels.stream()
                .map(kernel -> stop(trial, key + kernel, kernel))
                .toList();
        trial.each(ring.size(), number -> ring.get(number).leadTo(ring.get((number + 1) % ring.size())));
        trial.time(key, () -> {
            List<Long> seen = trial.await(send.apply(ring.getFirst()));
            trial.checkEqual(Math.max(-1, depth - ring.size()), seen.getFirst(), key + ", the last number");
            trial.checkEqual(depth / ring.size(), seen.getLast(), key + ", calls at the last stop");
        });
    }

    private static Stop stop(Trial trial, String name, int kernel) {
        return trial.create(name, Stop.class, Blueprint.of(Saved.class).onKernel(kernel));
    }

    private static Promise<List<Long>> pipeline(Stop start, int depth) {
        Stop stop = start;
        for (int number = 0; number < depth; number++) {
            stop = stop.next(number);
        }
        return stop.seen();
    }
}
