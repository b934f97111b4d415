package dev.vatline.bench.sizes;

import static dev.vatline.bench.load.BundledProgram.BENCH;

import dev.vatline.bench.web.Poster;
import dev.vatline.bench.web.Web;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Plain POSTs to {@code /call} over kept connections: many at once, the same with idempotency keys, and one at a time. */
final class PostCase {
    private static final int CALLS = 10_000;
    private static final int SINGLE_CALLS = 500;
    private static final int IN_FLIGHT = 64;

    private PostCase() {}

    static void run(Trial trial) {
        trial.create("adder", Adder.class, BENCH.blueprint(Adder.Saved.class, 0).onKernel(1));
        int calls = trial.scaled(CALLS);
        List<Long> totals = new ArrayList<>();
        try (Poster poster = new Poster(trial.cluster())) {
            IntFunction<Long> plain = _ -> Web.await(poster.call(trial.name("adder"), "add", "1", null));
            IntFunction<Long> keyed =
                    number -> Web.await(poster.call(trial.name("adder"), "add", "1", trial.name("" + number)));
            trial.time("plain", () -> totals.addAll(postAll(calls, plain)));
            trial.time("keyed", () -> totals.addAll(postAll(calls, keyed)));
            trial.timeEach("single", trial.scaled(SINGLE_CALLS), number -> totals.add(plain.apply(number)));
        }
        trial.checkEach(totals.stream().sorted().toList(), number -> number + 1L, "totals");
    }

    private static List<Long> postAll(int calls, IntFunction<Long> post) {
        return IntStream.range(0, calls)
                .boxed()
                .gather(Gatherers.mapConcurrent(IN_FLIGHT, post::apply))
                .toList();
    }
}
