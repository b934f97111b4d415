package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.api.Promise;
import java.util.List;
import java.util.function.Function;

/**
 * A deep pipeline, in which each call is aimed at the result of the one before. It is sent by a vat, by a client's
 * {@code together} block, and by a client call by call. Its calls all run in one kernel, or each in the next of a ring.
 */
final class PipelineCase {
    private static final int DEPTH = 1000;

    private PipelineCase() {}

    static void run(Trial trial) {
        int depth = trial.scaled(DEPTH);
        Stop sender = stop(trial, "sender", 0);
        for (List<Integer> kernels : List.of(List.of(1), List.of(1, 2, 0))) {
            time(trial, "vat", kernels, depth, start -> sender.send(start, depth));
            time(
                    trial,
                    "together",
                    kernels,
                    depth,
                    start -> trial.client().together(() -> Stop.pipeline(start, depth)));
            time(trial, "by_call", kernels, depth, start -> Stop.pipeline(start, depth));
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
        return trial.create(name, Stop.class, BENCH.blueprint(Stop.Saved.class).onKernel(kernel));
    }
}
